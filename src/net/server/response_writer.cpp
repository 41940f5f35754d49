#include "net/server/response_writer.h"

#include <boost/beast/http/status.hpp>

#include "net/delayed_response.h"
#include "net/offline.h"
#include "net/queue_progress.h"
#include "net/server_timing.h"

namespace weir::net {
namespace {

constexpr size_t kBufferBytes = 256 * kKibibyte;
// A writable socket takes this much without blocking.
constexpr size_t kMaxKeepaliveBytes = kKibibyte;
// A stream holds back this many of its latest bytes, and sends one as each keepalive. They last for
// 12 minutes.
constexpr size_t kReserveBytes = kKibibyte;

Headers make_error_headers(const Error& error, const Headers& handler_headers) {
  Headers headers;
  set_error_headers(error, headers);
  for (const std::string_view name : {kQueueAdvancingHeader, kOfflineHeader}) {
    if (const auto value = handler_headers.find(name)) {
      headers.set(name, *value);
    }
  }
  if (error.get_code() == ErrorCode::unauthenticated) {
    headers.set("WWW-Authenticate",
                handler_headers.find("WWW-Authenticate").value_or(kAuthenticationChallenge));
  }
  return headers;
}

}  // namespace

ResponseWriter::ResponseWriter(Socket& socket, const RequestReader& request,
                               Milliseconds stall_timeout)
    : socket_(socket),
      request_(request),
      stall_timeout_(stall_timeout),
      is_reusable_(request.has_header() && request.is_keep_alive() && !request.is_http_1_0()) {}

void ResponseWriter::send(std::string_view content_type, ByteView body) {
  start_stream(content_type, body.size()).write(body);
  flush();
}

Sink& ResponseWriter::start_stream(std::string_view content_type,
                                   std::optional<uint64_t> content_length) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_body_started_, true)) {
    throw Error(ErrorCode::internal, "the handler started a second response body");
  }
  headers.set("Content-Type", content_type);
  content_length_ = content_length;
  return *this;
}

void ResponseWriter::set_keepalive(ByteView filler, std::function<bool()> is_stalled) {
  const std::scoped_lock lock(mutex_);
  filler_ = filler;
  is_stalled_ = std::move(is_stalled);
}

bool ResponseWriter::can_send_error() const {
  const std::scoped_lock lock(mutex_);
  return header_state_ != HeaderState::sent;
}

void ResponseWriter::wait_until_delivered() {
  finish();
  socket_.wait_until_drained(get_deadline_after(stall_timeout_));
}

std::function<void()> ResponseWriter::suspend(Handler continuation) {
  if (!can_suspend()) {
    return Response::suspend(std::move(continuation));
  }
  continuation_ = std::move(continuation);
  const std::scoped_lock lock(mutex_);
  pending_body_.shrink_to_fit();
  return resume_;
}

void ResponseWriter::allow_delay(bool accepts_positions) {
  const std::scoped_lock lock(mutex_);
  is_delay_allowed_ = true;
  accepts_positions_ = accepts_positions;
}

void ResponseWriter::disable_reuse() {
  const std::scoped_lock lock(mutex_);
  is_reusable_ = false;
}

bool ResponseWriter::is_connection_reusable() const {
  const std::scoped_lock lock(mutex_);
  return is_reusable_;
}

void ResponseWriter::finish() {
  if (!is_body_started_) {
    start_stream(kTextContentType, 0);
  }
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_finished_, true)) {
    return;
  }
  transmit_pending_body(pending_body_.size(), stall_timeout_);
  if (content_length_ && body_size_ != *content_length_) {
    throw Error(ErrorCode::internal, "the response body has {} bytes, but Content-Length is {}",
                body_size_, *content_length_);
  }
  if (is_chunked_) {
    socket_.write({"0\r\n\r\n"}, stall_timeout_);
  }
}

bool ResponseWriter::send_error(const Error& error) {
  {
    const std::scoped_lock lock(mutex_);
    if (header_state_ == HeaderState::sent) {
      return false;
    }
    is_body_started_ = false;
    is_finished_ = false;
    body_size_ = 0;
    pending_body_.clear();
    filler_.clear();
  }
  status = get_http_status(error.get_code());
  headers = make_error_headers(error, headers);
  send(kTextContentType, fmt::format("{}\n", error.what()));
  finish();
  return true;
}

void ResponseWriter::send_keepalive() noexcept {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || is_finished_ || Clock::now() < transmit_time_.load() + keepalive_interval.load() ||
      !request_.is_received()) {
    return;
  }
  try {
    send_filler();
  } catch (const std::exception&) {
    socket_.shut_down();
  }
}

Deadline ResponseWriter::get_next_keepalive_time(Clock::time_point now) const {
  const Milliseconds interval = keepalive_interval;
  const Deadline due_time = transmit_time_.load() + interval;
  return due_time > now ? due_time : now + interval;
}

void ResponseWriter::close() {
  const std::scoped_lock lock(mutex_);
  is_finished_ = true;
}

void ResponseWriter::write(ByteView data) {
  const std::scoped_lock lock(mutex_);
  if (content_length_ && body_size_ + data.size() > *content_length_) {
    throw Error(ErrorCode::internal, "the response body exceeds its Content-Length of {}",
                *content_length_);
  }
  body_size_ += data.size();
  filler_.clear();
  if (data.size() >= kBufferBytes / 2) {
    const size_t sent_size = data.size() - get_reserve_bytes();
    transmit_body(pending_body_, data.substr(0, sent_size), stall_timeout_);
    pending_body_.assign(data.substr(sent_size));
    return;
  }
  if (pending_body_.size() + data.size() > kBufferBytes) {
    transmit_pending_body(pending_body_.size() - get_reserve_bytes(), stall_timeout_);
  }
  pending_body_.append(data);
}

void ResponseWriter::flush() {
  const std::scoped_lock lock(mutex_);
  transmit_pending_body(pending_body_.size(), stall_timeout_);
}

void ResponseWriter::send_filler() {
  const bool is_body_open = header_state_ == HeaderState::sent || !filler_.empty();
  const size_t pending_size = count_keepalive_bytes();
  const bool has_bytes = is_body_open ? pending_size > 0 || !filler_.empty() : is_delay_allowed_;
  if (!has_bytes || !socket_.is_writable() || (is_stalled_ && is_stalled_())) {
    return;
  }
  if (!is_body_open) {
    const Headers fields = {{"Content-Type", kDelayedContentType},
                            {"Cache-Control", "no-store"},
                            {"X-Accel-Buffering", "no"}};
    const bool is_first = std::exchange(header_state_, HeaderState::delayed) == HeaderState::unsent;
    transmit(is_first ? make_header(200, fields, std::nullopt) : Bytes(), {},
             encode_delay_keepalive(accepts_positions_ ? queue_position.load() : 0), {});
  } else if (pending_size == 0) {
    transmit_body({}, filler_, {});
  } else {
    transmit_pending_body(pending_size, {});
  }
}

size_t ResponseWriter::get_reserve_bytes() const {
  return is_delay_allowed_ && !content_length_ && filler_.empty() ? kReserveBytes : 0;
}

// A handler that is silent for another cause, such as a disk that hangs, gets no byte of the
// reserve, so that its client moves to another node.
size_t ResponseWriter::count_keepalive_bytes() const {
  if (pending_body_.size() > get_reserve_bytes()) {
    return std::min(pending_body_.size() - get_reserve_bytes(), kMaxKeepaliveBytes);
  }
  return is_waiting_for_source && !pending_body_.empty() ? 1 : 0;
}

void ResponseWriter::transmit_body(ByteView prefix, ByteView data, Milliseconds timeout) {
  const HeaderState previous_state = std::exchange(header_state_, HeaderState::sent);
  if (previous_state == HeaderState::delayed) {
    transmit({}, {}, DelayedHeader{status, headers}.encode(), timeout);
  }
  Bytes header = previous_state == HeaderState::unsent
                     ? make_header(status, headers, content_length_)
                     : Bytes();
  // Small parts make `on_body_sent` follow the rate of the link.
  do {
    const ByteView part = data.substr(0, kBufferBytes);
    data.remove_prefix(part.size());
    if (on_body_sent) {
      on_body_sent(prefix.size() + part.size());
    }
    transmit(std::exchange(header, {}), std::exchange(prefix, {}), part, timeout);
  } while (!data.empty());
}

void ResponseWriter::transmit_pending_body(size_t size, Milliseconds timeout) {
  transmit_body({}, ByteView(pending_body_).substr(0, size), timeout);
  pending_body_.erase(0, size);
}

void ResponseWriter::transmit(Bytes header, ByteView prefix, ByteView data, Milliseconds timeout) {
  const size_t size = prefix.size() + data.size();
  const bool is_chunk = is_chunked_ && size > 0;
  if (is_chunk) {
    header += fmt::format("{:x}\r\n", size);
  }
  socket_.write({header, prefix, data, is_chunk ? "\r\n" : ""}, timeout);
  transmit_time_ = Clock::now();
}

Bytes ResponseWriter::make_header(int header_status, const Headers& fields,
                                  std::optional<uint64_t> length) {
  // HTTP/1.0 has no chunked encoding; its body ends when the connection closes.
  is_chunked_ = !length && !request_.is_http_1_0();
  namespace http = boost::beast::http;
  const std::string_view reason = http::obsolete_reason(http::int_to_status(header_status));
  Bytes header = fmt::format("HTTP/1.1 {} {}\r\n", header_status, reason);
  const auto output = std::back_inserter(header);
  // A cache would copy the type and the length of this empty body to the response that it stores.
  const bool describes_body = http::int_to_status(header_status) != http::status::not_modified;
  for (const auto& [name, value] : fields) {
    if (describes_body || name != "Content-Type") {
      fmt::format_to(output, "{}: {}\r\n", name, value);
    }
  }
  if (length && describes_body) {
    fmt::format_to(output, "Content-Length: {}\r\n", *length);
  }
  if (is_chunked_) {
    header += "Transfer-Encoding: chunked\r\n";
  }
  if (!is_reusable_) {
    header += "Connection: close\r\n";
  }
  header += format_server_timing(Clock::now() - start_time_);
  // Error bodies quote the client's text, which a browser must not interpret.
  return header + "X-Content-Type-Options: nosniff\r\n\r\n";
}

}  // namespace weir::net
