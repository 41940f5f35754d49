#include "client/transport/attempt.h"

#include <algorithm>

#include "util/text.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr size_t kMaxErrorBodyBytes = 4 * kKibibyte;
constexpr size_t kReadStepBytes = 128 * kKibibyte;
constexpr size_t kMinReadStepBytes = 4 * kKibibyte;

}  // namespace

void Remote::Attempt::open(const RemoteRequest& request, Milliseconds stall_timeout) {
  request_ = {
      .method = request.body ? "POST" : "GET",
      .url = fmt::format("{}{}{}{}", remote_.nodes_.get_url(node_), remote_.repository_path_,
                         request.is_git_service ? "/" : wire::kPathPrefix, request.endpoint),
      .headers = request.headers,
      .body = request.body.value_or(ByteView()),
      .connect_timeout = connect_timeout_,
      .stall_timeout = stall_timeout,
      .stop_token = stop_source_.get_token(),
      .is_error_status_accepted = true};
  if (request.body) {
    request_.headers.set("Content-Type",
                         request.is_git_service
                             ? fmt::format("application/x-{}-request", request.endpoint)
                             : std::string(wire::kContentType));
  }
  if (request.is_git_service) {
    request_.headers.set("Git-Protocol", "version=2");  // A push has no versions and ignores it.
  }
  if (request.affinity) {
    request_.headers.set(wire::kAffinityHeader, std::to_string(*request.affinity));
  }
  if (request.needs_idle_node) {
    request_.headers.set(wire::kIfIdleHeader, "1");
  }
  ++remote_.request_count_;
  remote_.sent_bytes_ += request_.body.size();
  try {
    response_ = remote_.http_.open(request_);
  } catch (const Error&) {
    // Only a node that accepted the connection can stall it.
    is_reachable_ = Clock::now() - start_time_ >= std::max(stall_timeout, connect_timeout_);
    throw;
  }
  is_reachable_ = true;
  last_progress_time_ = Clock::now();
  if (response_->get_headers().find(wire::kBusyHeader)) {
    is_node_busy_ = true;
    remote_.nodes_.mark_busy(node_);
  }

  if (response_->get_status() / 100 != 2) {
    Bytes message(kMaxErrorBodyBytes, '\0');
    message.resize(read_fully(*this, message));
    is_refused_ = true;
    throw net::make_response_error(response_->get_status(), response_->get_headers(), message);
  }
}

size_t Remote::Attempt::read(MutableByteView buffer) {
  const size_t size = response_->read(buffer);
  remote_.received_bytes_ += size;
  last_progress_time_ = Clock::now();
  return size;
}

void Remote::Attempt::read_body(Bytes& buffer) {
  size_t size = 0;
  while (true) {
    if (size == buffer.size()) {
      if (size > wire::kMaxResponseBytes) {
        throw Error(ErrorCode::limit_exceeded, "the response from {} exceeds the limit of {}",
                    request_.url, format_byte_count(wire::kMaxResponseBytes));
      }
      buffer.resize(size + std::clamp(size, kMinReadStepBytes, kReadStepBytes));
    }
    const size_t count = read(MutableByteView(buffer).subspan(size));
    if (count == 0) {
      buffer.resize(size);
      return;
    }
    size += count;
  }
}

}  // namespace weir::client
