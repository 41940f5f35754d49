#include "client/large_files/chunk_collector.h"

#include <algorithm>

#include "client/host_store/host_store.h"
#include "git/chunking/chunk.h"
#include "wire/large_files.h"

namespace weir::client {

size_t find_batch_end(const git::Manifest& manifest, size_t begin) {
  const size_t limit = std::min(manifest.chunks.size(), begin + wire::kMaxChunksPerRequest);
  size_t end = begin;
  for (uint64_t size = 0; end < limit && size + manifest.chunks[end].size <= kBatchBytes; ++end) {
    size += manifest.chunks[end].size;
  }
  return end;
}

std::vector<size_t> find_batch_boundaries(const git::Manifest& manifest) {
  std::vector<size_t> boundaries = {0};
  while (boundaries.back() < manifest.chunks.size()) {
    boundaries.push_back(find_batch_end(manifest, boundaries.back()));
  }
  return boundaries;
}

RemoteRequest make_chunk_request(ByteView body) {
  return {.endpoint = std::string(wire::kChunksEndpoint),
          .body = body,
          .affinity = compute_checksum(body),
          .is_bulk = true};
}

StoredChunks* get_stored_chunks(const FetchContext& context) {
  HostStore* host_store = context.host_store.get();
  return host_store == nullptr ? nullptr : &host_store->get_chunks();
}

std::optional<File> lock_chunks(const FetchContext& context,
                                std::span<const git::ChunkReference> chunks,
                                const DownloadTimeouts& timeouts) {
  HostStore* host_store = context.host_store.get();
  if (host_store == nullptr || chunks.empty()) {
    return std::nullopt;
  }
  std::vector<git::ObjectId> ids(chunks.size());
  std::ranges::transform(chunks, ids.begin(), &git::ChunkReference::id);
  std::optional<File> lock =
      host_store->get_locks().lock_ids(ids, timeouts, context.remote.get_stop_token());
  host_store->get_chunks().refresh_packs(ids.front().get_algorithm());
  return lock;
}

// One chunk of a batch.
struct ChunkCollector::Slot {
  git::ObjectId id;
  MutableByteView content;
  ByteView downloaded;  // Its encoded bytes in the response, unless it was found locally.
  size_t encoded_size = 0;
  bool is_local = false;

  ByteView get_content() const { return {content.data(), content.size()}; }
  bool is_intact() const { return git::compute_chunk_id(id.get_algorithm(), get_content()) == id; }

  bool try_decode(ByteView encoded) const {
    return git::try_decode_chunk(encoded, content) && is_intact();
  }
};

void ChunkCollector::collect_batch(size_t begin, size_t end, Batch& batch) const {
  const auto chunks = std::span(manifest_.chunks).subspan(begin, end - begin);
  uint64_t size = 0;
  for (const git::ChunkReference& chunk : chunks) {
    size += chunk.size;
  }
  batch.first_chunk_index = begin;
  batch.content.resize(size);
  batch.encoded.clear();

  const bool needs_lock =
      sources_.adds_to_stored && sources_.stored != nullptr && !sources_.stored->has_chunks(chunks);
  const std::optional<File> lock =
      needs_lock ? lock_chunks(context_, chunks, kReadTimeouts) : std::nullopt;
  std::vector<Slot> slots;
  MutableByteView rest = batch.content;
  for (const git::ChunkReference& chunk : chunks) {
    slots.push_back({chunk.id, rest.first(chunk.size)});
    rest = rest.subspan(chunk.size);
    find_locally(begin + slots.size() - 1, slots.back(), batch.encoded);
    if (shortcuts_.omits_encoded) {
      batch.encoded.clear();
    }
  }
  const std::shared_ptr<const MappedFile> piece_file = download_absent(slots, batch.response);
  if (shortcuts_.omits_encoded) {
    return;
  }

  // The local chunks are in `encoded` already, in order, so the others go between them.
  batch.encoded_sizes.clear();
  size_t offset = 0;
  for (const Slot& slot : slots) {
    batch.encoded.insert(offset, slot.downloaded);
    offset += slot.encoded_size;
    batch.encoded_sizes.push_back(slot.encoded_size);
  }
}

std::vector<Bytes> ChunkCollector::list_shared_requests() const {
  std::vector<Bytes> bodies;
  for (size_t begin = 0, end = 0; begin < manifest_.chunks.size(); begin = end) {
    end = find_batch_end(manifest_, begin);
    wire::IdList list{manifest_.chunks[begin].id.get_algorithm()};
    uint64_t absent_bytes = 0;
    for (const git::ChunkReference& chunk :
         std::span(manifest_.chunks).subspan(begin, end - begin)) {
      if (!(sources_.previous != nullptr && sources_.previous->has_chunk(chunk.id)) &&
          !(sources_.stored != nullptr && sources_.stored->has_chunks({&chunk, 1}))) {
        list.ids.push_back(chunk.id);
        absent_bytes += chunk.size;
      }
    }
    if (absent_bytes >= kMinSharedBytes) {
      bodies.push_back(list.encode());
    }
  }
  return bodies;
}

void ChunkCollector::find_locally(size_t index, Slot& slot, Bytes& encoded) const {
  const size_t start = encoded.size();
  const auto try_accept = [&](bool is_found) {
    if (is_found && slot.try_decode(ByteView(encoded).substr(start))) {
      slot.encoded_size = encoded.size() - start;
      slot.is_local = true;
      return true;
    }
    encoded.resize(start);
    return false;
  };
  const auto& [partial, stored, previous, adds_to_stored, stores_pieces] = sources_;
  if (try_accept(partial != nullptr && partial->try_read(index, encoded)) ||
      try_accept(stored != nullptr && stored->try_read_chunk(slot.id, encoded))) {
    return;
  }
  slot.is_local = previous != nullptr && previous->try_read(slot.id, slot.content) &&
                  (shortcuts_.trusts_previous || slot.is_intact());
  if (slot.is_local && !shortcuts_.omits_encoded) {
    git::append_encoded_chunk(encoded, slot.get_content());
    slot.encoded_size = encoded.size() - start;
  }
}

std::shared_ptr<const MappedFile> ChunkCollector::download_absent(std::span<Slot> slots,
                                                                  Bytes& response) const {
  wire::IdList list{slots.front().id.get_algorithm()};
  std::vector<Slot*> absent_slots;
  uint64_t absent_bytes = 0;
  for (Slot& slot : slots) {
    if (!slot.is_local) {
      list.ids.push_back(slot.id);
      absent_slots.push_back(&slot);
      absent_bytes += slot.content.size();
    }
  }
  if (absent_slots.empty()) {
    return nullptr;
  }
  const Bytes body = list.encode();
  const RemoteRequest request = make_chunk_request(body);
  std::shared_ptr<const MappedFile> piece_file;
  const auto accept = [&](const PieceView& piece) {
    piece_file = piece.file;
    Decoder decoder(piece.content, "chunk stream", ErrorCode::corruption);
    decoder.expect_version(wire::kChunkStreamHeader.front());
    for (Slot* slot : absent_slots) {
      slot->encoded_size = wire::ChunkHeader::decode(decoder).encoded_size;
      slot->downloaded = decoder.read_raw(slot->encoded_size);
      if (!git::try_decode_chunk(slot->downloaded, slot->content) ||
          !(shortcuts_.trusts_downloads || slot->is_intact())) {
        throw Error(ErrorCode::corruption, "the bytes received for chunk {} do not match its id",
                    slot->id);
      }
    }
    progress_.add_received(TransferPhase::blobs, 0, piece.content.size());
  };
  if (absent_bytes >= kMinSharedBytes) {
    context_.download_piece(request, sources_.stores_pieces, response, accept);
  } else {
    context_.remote.download(request, response, [&](ByteView bytes) { accept({bytes}); });
  }
  if (sources_.adds_to_stored && sources_.stored != nullptr) {
    for (const Slot* slot : absent_slots) {
      sources_.stored->add_chunk(slot->id, slot->downloaded);
    }
  }
  return piece_file;
}

}  // namespace weir::client
