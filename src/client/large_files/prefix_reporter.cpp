#include "client/large_files/prefix_reporter.h"

#include "wire/large_files.h"

namespace weir::client {
namespace {

// Each report lists the whole prefix, so together they are at most 0.15% of the blob.
constexpr uint64_t kMaxReportCount = 32;
constexpr uint64_t kMinBytesPerReport = 32 * kMebibyte;

constexpr Milliseconds kBaseStallTimeout = std::chrono::seconds(20);
constexpr uint64_t kMinHashedBytesPerSecond = 100 * kMebibyte;

void send_prefix(Remote& remote, const Bytes& body, uint64_t prefix_bytes) {
  try {
    request_hashing(remote, wire::kHashPrefixEndpoint, body, prefix_bytes);
  } catch (const Error&) {
    return;  // The request that commits the blob hashes the rest, and reports a lasting failure.
  }
}

}  // namespace

void request_hashing(Remote& remote, std::string_view endpoint, ByteView body,
                     uint64_t hashed_bytes) {
  remote.stream(
      {.endpoint = std::string(endpoint),
       .body = body,
       .stall_timeout =
           kBaseStallTimeout + std::chrono::seconds(hashed_bytes / kMinHashedBytesPerSecond)},
      [](Source& response) { read_all(response, kKibibyte, "the response to an upload"); });
}

void PrefixReporter::report_progress(size_t unstored_count) {
  for (; unstored_chunks_.size() > unstored_count; unstored_chunks_.pop_front()) {
    prefix_.chunks.push_back(unstored_chunks_.front());
    prefix_bytes_ += unstored_chunks_.front().size;
  }
  const uint64_t step_bytes = std::max(kMinBytesPerReport, prefix_.blob_size / kMaxReportCount);
  const bool is_running =
      request_.valid() && request_.wait_for(Milliseconds(0)) != std::future_status::ready;
  if (!is_running && prefix_bytes_ >= reported_bytes_ + step_bytes) {
    reported_bytes_ = prefix_bytes_;
    request_ = std::async(std::launch::async, send_prefix, std::ref(remote_),
                          wire::encode_blob_prefix(prefix_), prefix_bytes_);
  }
}

}  // namespace weir::client
