#include "bench/engine/loads/chunk_filler.h"

#include <nlohmann/json.hpp>
#include <random>

#include "git/chunking/chunk.h"
#include "platform/threads.h"
#include "replication/model/repository_image.h"
#include "storage/segment/entry_table.h"
#include "util/codec.h"
#include "wire/large_files.h"

namespace weir::bench {
namespace {

constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha1;
constexpr size_t kParallelUploadCount = 16;
constexpr std::chrono::minutes kCommitTimeout{10};

Bytes build_segment(const storage::SegmentId& id, uint32_t first_chunk, uint32_t chunk_count) {
  // The header of a stored deflate block of 4 bytes.
  constexpr ByteView kBlockHeader("\x00\x04\x00\xfb\xff", 5);
  Bytes segment;
  Bytes ids;
  std::vector<storage::Entry> entries;
  for (uint32_t chunk = first_chunk; chunk < first_chunk + chunk_count; ++chunk) {
    const size_t offset = segment.size();
    Encoder(segment.append(kBlockHeader)).write_fixed(chunk);
    const ByteView encoded = ByteView(segment).substr(offset);
    entries.push_back({offset, storage::EntryKind::chunk, sizeof(chunk), git::ObjectType::blob,
                       storage::compute_entry_checksum(encoded), 0});
    ids.append(git::compute_chunk_id(kAlgorithm, encoded.substr(kBlockHeader.size())).get_bytes());
  }
  const storage::SegmentInfo info{.id = id,
                                  .tail_offset = segment.size(),
                                  .table_offset = segment.size(),
                                  .history = {chunk_count, chunk_count}};
  MemorySink sink(segment);
  storage::EntryTable(info, std::move(entries), std::move(ids)).write(sink);
  return segment;
}

void restore(const Deployment& deployment, std::string_view resource, ByteView body) {
  net::ClientRequest request{
      .method = "PUT",
      .url = fmt::format("{}/admin/v1/restores/{}/{}", deployment.get_node_url(0),
                         deployment.get_repository_name(), resource)};
  request.body = body;
  request.stall_timeout = kCommitTimeout;
  deployment.get_http_client().send(request);
}

}  // namespace

Json fill_with_chunks(const Deployment& deployment, const FillOptions& options) {
  const Clock::time_point start = Clock::now();
  deployment.create_repository(kAlgorithm);
  std::vector<replication::SegmentRecord> segments(options.segment_count);
  run_on_threads(segments.size(), kParallelUploadCount, [&](size_t index) {
    const auto id = storage::SegmentId::generate_for_chunks();
    const Bytes bytes =
        build_segment(id, index * options.chunks_per_segment, options.chunks_per_segment);
    restore(deployment, fmt::format("segments/{}?size={}", id, bytes.size()), bytes);
    segments[index] = {.id = Bytes(id.get_bytes()), .size_bytes = bytes.size()};
  });

  replication::State state;
  replication::RepositoryRecord record =
      replication::CreateRepository{.name = deployment.get_repository_name()}.apply(state);
  add_segments(state, record, segments);
  put_repository(state, record);
  restore(deployment, "state",
          replication::wrap_in_envelope(
              replication::serialize(make_repository_image(state, record.id))));
  Json result;
  result["chunk_count"] = uint64_t{options.segment_count} * options.chunks_per_segment;
  result["wall_seconds"] = get_seconds_since(start);
  return result;
}

Json read_random_chunks(const Deployment& deployment, const ChunkReadOptions& options) {
  std::mt19937_64 random(options.seed);
  Samples samples;
  for (uint32_t index = 0; index < options.read_count; ++index) {
    Bytes content;
    Encoder(content).write_fixed<uint32_t>(random() % options.chunk_count);
    const Bytes query =
        wire::IdList{kAlgorithm, {git::compute_chunk_id(kAlgorithm, content)}}.encode();
    const Clock::time_point start = Clock::now();
    const net::ClientResponse response = deployment.get_http_client().send(
        {.method = "POST",
         .url =
             fmt::format("{}/weir/v1/{}", deployment.get_repository_url(0), wire::kChunksEndpoint),
         .body = query});
    samples.add_sample(get_seconds_since(start));
    if (!response.body.ends_with(content)) {
      throw Error(ErrorCode::corruption, "read {} returned another chunk", index);
    }
  }
  Json result;
  result["chunk_read"] = samples.summarize_samples();
  return result;
}

}  // namespace weir::bench
