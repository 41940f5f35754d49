#include "client/large_files/chunk_collector.h"

#include "git/chunking/chunk.h"
#include "wire/large_files.h"

namespace weir::client {

// Where the two forms of one chunk go.
struct ChunkCollector::Slot {
  const git::ObjectId& id;
  MutableByteView content;
  Bytes& encoded;

  ByteView get_content() const { return {content.data(), content.size()}; }
  bool is_intact() const { return git::compute_chunk_id(id.get_algorithm(), get_content()) == id; }
  bool try_decode() const { return git::try_decode_chunk(encoded, content) && is_intact(); }
};

void ChunkCollector::collect_batch(size_t begin, size_t end, Batch& batch) const {
  uint64_t size = 0;
  for (size_t index = begin; index < end; ++index) {
    size += manifest_.chunks[index].size;
  }
  batch.first_chunk_index = begin;
  batch.content.resize(size);
  batch.encoded_chunks.resize(end - begin);

  std::vector<Slot> absent_slots;
  MutableByteView rest = batch.content;
  for (size_t index = begin; index < end; ++index) {
    const git::ChunkReference& chunk = manifest_.chunks[index];
    const Slot slot{chunk.id, rest.first(chunk.size), batch.encoded_chunks[index - begin]};
    rest = rest.subspan(chunk.size);
    if (!try_fill_locally(index, slot)) {
      absent_slots.push_back(slot);
    }
  }
  if (!absent_slots.empty()) {
    download_slots(absent_slots, batch.response);
  }
}

bool ChunkCollector::try_fill_locally(size_t index, const Slot& slot) const {
  slot.encoded.clear();
  if (partial_ != nullptr && partial_->try_read(index, slot.encoded) && slot.try_decode()) {
    return true;
  }
  slot.encoded.clear();
  if (previous_ != nullptr && previous_->try_read(slot.id, slot.content) && slot.is_intact()) {
    git::append_encoded_chunk(slot.encoded, slot.get_content());
    return true;
  }
  return false;
}

void ChunkCollector::download_slots(std::span<const Slot> slots, Bytes& response) const {
  wire::IdList list{slots.front().id.get_algorithm()};
  for (const Slot& slot : slots) {
    list.ids.push_back(slot.id);
  }
  const Bytes body = list.encode();
  const RemoteRequest request{.endpoint = std::string(wire::kChunksEndpoint),
                              .body = body,
                              .affinity = compute_checksum(body)};
  remote_.download(request, response, [&](ByteView bytes) {
    MemorySource source(bytes);
    wire::ChunkStreamReader stream(source, ErrorCode::corruption);
    for (const Slot& slot : slots) {
      slot.encoded.clear();
      if (!stream.read_chunk(slot.encoded) || !slot.try_decode()) {
        throw Error(ErrorCode::corruption, "the bytes received for chunk {} do not match its id",
                    slot.id);
      }
    }
    progress_.add_received(TransferPhase::blobs, 0, bytes.size());
  });
}

}  // namespace weir::client
