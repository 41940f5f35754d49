// A file has the piece, and then a checksum of the key and the piece.

#include "client/host_store/stored_pieces.h"

#include "git/hasher.h"
#include "platform/file_system.h"
#include "util/codec.h"

namespace weir::client {
namespace {

constexpr std::string_view kPieceDirectoryName = "sync-pieces";

Path get_piece_name(ByteView key) {
  return fmt::format("{}/{}", kPieceDirectoryName,
                     git::hash_bytes(git::HashAlgorithm::sha256, key));
}

Bytes encode_piece_checksum(ByteView key, ByteView content) {
  Bytes checksum;
  Encoder(checksum).write_fixed(compute_checksum(content, compute_checksum(key)));
  return checksum;
}

}  // namespace

std::optional<PieceView> StoredPieces::open_piece(ByteView key) const {
  std::optional<PieceView> piece = map_piece(key);
  if (piece && !piece->file->get_data().ends_with(encode_piece_checksum(key, piece->content))) {
    piece.reset();
  }
  return piece;
}

std::optional<PieceView> StoredPieces::add_piece(ByteView key, ByteView content) {
  const bool is_added = directory_.add_file(get_piece_name(key), [&](File& file) {
    file.write(content);
    file.write(encode_piece_checksum(key, content));
  });
  return is_added ? map_piece(key) : std::nullopt;
}

void StoredPieces::remove_piece(ByteView key) const {
  directory_.remove(get_piece_name(key));
}

void StoredPieces::remove_pieces_before(int64_t unix_time) const {
  try {
    for (const Path& path : list_directory(directory_.get_path(kPieceDirectoryName))) {
      const std::optional<FileStatus> status = try_get_entry_status(path);
      if (status && status->modification_time.seconds < unix_time) {
        try_remove_file(path);
      }
    }
  } catch (const std::runtime_error&) {
    return;  // The store's bound still holds.
  }
}

std::optional<PieceView> StoredPieces::map_piece(ByteView key) const {
  const std::optional<File> file = directory_.try_open_file(get_piece_name(key), OpenMode::read);
  try {
    const auto mapping = file ? std::make_shared<const MappedFile>(*file) : nullptr;
    if (!mapping || mapping->get_data().size() < sizeof(uint64_t)) {
      return std::nullopt;
    }
    const ByteView data = mapping->get_data();
    return PieceView{data.substr(0, data.size() - sizeof(uint64_t)), mapping};
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace weir::client
