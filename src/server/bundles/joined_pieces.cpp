#include "server/bundles/joined_pieces.h"

#include "platform/threads.h"
#include "util/blocking.h"
#include "wire/fields.h"

namespace weir::server {
namespace {

// Most loads are waits for other nodes.
constexpr size_t kLoadThreadCount = 8;

}  // namespace

std::optional<JoinedPieces> JoinedPieces::try_open(Repository& repository, ByteView key) {
  wire::MessageDecoder decoder(key, "key of a list of blobs", repository.get_algorithm());
  if (static_cast<wire::BundlePieceKind>(decoder.read_fixed<uint8_t>()) !=
      wire::BundlePieceKind::blob_list) {
    return std::nullopt;
  }
  JoinedPieces list;
  list.header_ = wire::encode_records_header(repository.get_algorithm());
  uint64_t content_bytes = 0;
  for (const auto& blob : decoder.read_to_end<std::vector<wire::RequestedObject>>()) {
    const storage::ObjectReader& reader =
        list.pieces_
            .emplace_back(ServablePiece::open(repository, wire::encode_single_blob_key(blob)))
            .reader;
    content_bytes += reader.get_size(reader.get_ordinal(blob.id));
  }
  if (content_bytes > wire::kMaxBlobListBytes) {
    throw Error(ErrorCode::limit_exceeded, "the listed blobs have {} bytes; the limit is {}",
                content_bytes, wire::kMaxBlobListBytes);
  }
  return list;
}

void JoinedPieces::load_pieces(PieceSupplier& supplier) {
  contents_.resize(pieces_.size());
  std::vector<size_t> missing;
  for (size_t index = 0; index < pieces_.size(); ++index) {
    if (supplier.has_piece(pieces_[index].repository, pieces_[index].key)) {
      contents_[index] = supplier.get_piece(pieces_[index]);
    } else {
      missing.push_back(index);
    }
  }
  if (!missing.empty()) {
    const BlockingScope blocking;
    run_on_threads(missing.size(), kLoadThreadCount, [&](size_t task) {
      contents_[missing[task]] = supplier.get_piece(pieces_[missing[task]]);
    });
  }
}

uint64_t JoinedPieces::get_size() const {
  uint64_t size = header_.size();
  for (const std::optional<PieceContent>& content : contents_) {
    size += content.value().get_size() - header_.size();
  }
  return size;
}

void JoinedPieces::write_to(Sink& output) const {
  output.write(header_);
  for (const std::optional<PieceContent>& content : contents_) {
    size_t skipped_bytes = header_.size();
    CallbackSink records(
        [&](ByteView block) { output.write(block.substr(std::exchange(skipped_bytes, 0))); });
    content.value().write_to(records);
  }
}

}  // namespace weir::server
