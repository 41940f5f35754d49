#include "client/large_files/upload.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <tbb/concurrent_queue.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <list>

#include "client/large_files/prefix_reporter.h"
#include "git/chunking/blob_chunker.h"
#include "git/chunking/chunk.h"
#include "wire/large_files.h"

namespace weir::client {
namespace {

constexpr size_t kMaxIdsPerQuery = 100'000;
// A request is the unit of resumption and becomes one segment. At most kMaxRunningRequests of them,
// about 5% of the upload, are lost to an interruption. Through an edge each request is idle for
// four round trips, and fewer of them leave a long link unused (journal/offices.md).
constexpr uint64_t kTargetRequestCount = 200;
constexpr size_t kMaxRunningRequests = 10;
constexpr uint64_t kMinRequestBytes = 2 * kMebibyte;
constexpr uint64_t kMaxRequestBytes = 12 * kMebibyte;
// Blobs are committed in groups of about this size, which keeps each request small and short.
constexpr uint64_t kMaxBlobGroupBytes = kGibibyte;
// The server is silent while it replicates an upload.
constexpr Milliseconds kUploadStallTimeout = std::chrono::seconds(20);

void post_chunks(Remote& remote, ByteView stream) {
  remote.stream(
      {.endpoint = std::string(wire::kUploadChunksEndpoint),
       .body = stream,
       .affinity = compute_checksum(stream.substr(0, kKibibyte)),
       .stall_timeout = kUploadStallTimeout},
      [](Source& response) { read_all(response, kKibibyte, "the response to an upload"); });
}

// A chunk stream under construction.
struct UploadBatch {
  Bytes stream{wire::kChunkStreamHeader};
  std::vector<git::ObjectId> ids;
  std::vector<size_t> sizes;  // Of each chunk in `stream`, with its header.

  void keep_only(const absl::flat_hash_set<git::ObjectId>& kept_ids) {
    size_t source = wire::kChunkStreamHeader.size();
    size_t destination = source;
    for (size_t index = 0; index < ids.size(); source += sizes[index++]) {
      if (kept_ids.contains(ids[index])) {
        std::memmove(stream.data() + destination, stream.data() + source, sizes[index]);
        destination += sizes[index];
      }
    }
    stream.resize(destination);
  }
};

// Gathers chunks into requests, which run in the background. Not thread-safe.
class ChunkUploader {
 public:
  ChunkUploader(Remote& remote, uint64_t total_bytes, TransferProgress& progress)
      : remote_(remote),
        request_bytes_(
            std::clamp(total_bytes / kTargetRequestCount, kMinRequestBytes, kMaxRequestBytes)),
        progress_(progress) {}

  void add_chunks(std::span<const git::ChunkView> chunks) {
    std::vector<Bytes> encoded(chunks.size());
    tbb::parallel_for(size_t{0}, chunks.size(), [&](size_t index) {
      git::append_encoded_chunk(encoded[index], chunks[index].content);
    });
    for (size_t index = 0; index < chunks.size(); ++index) {
      ++added_count_;
      progress_.add_finished_content(chunks[index].content.size());
      if (added_ids_.insert(chunks[index].id).second) {
        add_to_batch(chunks[index], encoded[index]);
      }
    }
  }

  // The cluster has every chunk that was added, except perhaps for this many at the end.
  size_t count_unstored_chunks() const {
    return added_count_ -
           (running_requests_.empty() ? started_count_ : running_requests_.front().preceding_count);
  }

  // Returns when the cluster has every chunk that was added.
  void flush() {
    if (!batch_.ids.empty()) {
      start_request();
    }
    while (!running_requests_.empty()) {
      finish_any_request();
    }
  }

 private:
  struct RunningRequest {
    size_t preceding_count = 0;  // The chunks that were added before its first.
    std::future<Bytes> buffer;
  };
  using RequestList = std::list<RunningRequest>;

  // Waits for whichever request ends first, so that one slow connection holds up no other.
  Bytes finish_any_request() {
    RequestList::iterator request;
    ended_requests_.pop(request);
    std::future<Bytes> buffer = std::move(request->buffer);
    running_requests_.erase(request);
    return buffer.get();
  }

  void add_to_batch(const git::ChunkView& chunk, ByteView encoded) {
    batch_.stream.reserve(request_bytes_ + git::kMaxEncodedChunkBytes);
    batch_.stream += wire::ChunkHeader{static_cast<uint32_t>(chunk.content.size()),
                                       static_cast<uint32_t>(encoded.size())}
                         .encode();
    batch_.stream += encoded;
    batch_.ids.push_back(chunk.id);
    batch_.sizes.push_back(wire::ChunkHeader::kEncodedSize + encoded.size());
    if (batch_.stream.size() >= request_bytes_ || batch_.ids.size() == wire::kMaxChunksPerRequest) {
      start_request();
    }
  }

  void start_request() {
    UploadBatch next_batch;
    if (running_requests_.size() == kMaxRunningRequests) {
      next_batch.stream = finish_any_request();
      next_batch.stream = wire::kChunkStreamHeader;
    }
    const auto request = running_requests_.insert(
        running_requests_.end(), {.preceding_count = std::exchange(started_count_, added_count_)});
    const auto run_request = [this, request](UploadBatch batch) {
      const absl::Cleanup report_end = [&] { ended_requests_.push(request); };
      return send_batch(std::move(batch));
    };
    request->buffer =
        std::async(std::launch::async, run_request, std::exchange(batch_, std::move(next_batch)));
  }

  // Returns the batch's buffer, whose pages are already mapped, for reuse.
  Bytes send_batch(UploadBatch batch) const {
    const std::vector<git::ObjectId> missing_ids = find_missing_ids(remote_, batch.ids);
    if (!missing_ids.empty()) {
      batch.keep_only({missing_ids.begin(), missing_ids.end()});
      post_chunks(remote_, batch.stream);
      progress_.add_received(TransferPhase::upload, 0, batch.stream.size());
    }
    return std::move(batch.stream);
  }

  Remote& remote_;
  const uint64_t request_bytes_;
  TransferProgress& progress_;
  absl::flat_hash_set<git::ObjectId> added_ids_;
  size_t added_count_ = 0;    // With repeated chunks.
  size_t started_count_ = 0;  // `added_count_` when the last request started.
  UploadBatch batch_;
  tbb::concurrent_bounded_queue<RequestList::iterator> ended_requests_;
  RequestList running_requests_;  // Oldest first. Last: its destructor waits for them.
};

git::ChunkedBlob upload_chunks(Remote& remote, const ObjectStore& store,
                               const wire::LargeBlob& blob, ChunkUploader& uploader) {
  PrefixReporter reporter(remote, blob.id, blob.size);
  git::BlobChunker chunker(
      store.get_algorithm(), blob.size, [&](std::span<const git::ChunkView> chunks) {
        uploader.add_chunks(chunks);
        for (const git::ChunkView& chunk : chunks) {
          reporter.add_chunk({chunk.id, static_cast<uint32_t>(chunk.content.size())});
        }
        reporter.report_progress(uploader.count_unstored_chunks());
      });
  store.read_to_sink(blob.id, chunker);
  git::ChunkedBlob chunked = chunker.finish();
  if (chunked.id != blob.id) {
    throw Error(ErrorCode::corruption, "the local copy of blob {} does not match its id", blob.id);
  }
  return chunked;
}

}  // namespace

std::vector<git::ObjectId> find_missing_ids(Remote& remote, std::span<const git::ObjectId> ids) {
  std::vector<git::ObjectId> missing_ids;
  while (!ids.empty()) {
    const std::span<const git::ObjectId> part = ids.first(std::min(ids.size(), kMaxIdsPerQuery));
    const Bytes body =
        wire::IdList{part.front().get_algorithm(), {part.begin(), part.end()}}.encode();
    const auto list = remote.download_message<wire::IdList>(
        {.endpoint = std::string(wire::kMissingEndpoint), .body = body});
    missing_ids.insert(missing_ids.end(), list.ids.begin(), list.ids.end());
    ids = ids.subspan(part.size());
  }
  return missing_ids;
}

void upload_large_blobs(Remote& remote, const ObjectStore& store,
                        std::span<const wire::LargeBlob> blobs, TransferProgress& progress) {
  uint64_t total_bytes = 0;
  for (const wire::LargeBlob& blob : blobs) {
    total_bytes += blob.size;
  }
  progress.add_expected_content(total_bytes);
  ChunkUploader uploader(remote, total_bytes, progress);
  while (!blobs.empty()) {
    wire::BlobList group{store.get_algorithm()};
    uint64_t group_bytes = 0;
    for (; !blobs.empty() && group_bytes < kMaxBlobGroupBytes; blobs = blobs.subspan(1)) {
      group.blobs.push_back(upload_chunks(remote, store, blobs.front(), uploader));
      group_bytes += blobs.front().size;
    }
    uploader.flush();
    request_hashing(remote, wire::kUploadBlobsEndpoint, group.encode(), group_bytes);
    progress.add_received(TransferPhase::upload, group.blobs.size(), 0);
  }
}

}  // namespace weir::client
