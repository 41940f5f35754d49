#include "net/server/response_writer.h"

#include <boost/beast/http/status.hpp>

namespace weir::net {

void ResponseWriter::send(std::string_view content_type, ByteView body) {
  start_stream(content_type, body.size());
  write(body);
}

Sink& ResponseWriter::start_stream(std::string_view content_type,
                                   std::optional<uint64_t> content_length) {
  if (body_) {
    throw Error(ErrorCode::internal, "the handler started a second response body");
  }
  headers.set("Content-Type", content_type);
  content_length_ = content_length;
  is_chunked_ = !content_length && is_chunking_allowed;
  is_keep_alive = is_keep_alive && (content_length || is_chunked_);
  return body_.emplace(static_cast<Sink&>(*this));
}

void ResponseWriter::wait_until_delivered() {
  finish();
  socket_.wait_until_drained(get_deadline_after(stall_timeout_));
}

void ResponseWriter::finish() {
  if (std::exchange(is_finished_, true)) {
    return;
  }
  if (!body_) {
    send(kTextContentType, {});
  }
  body_->flush();
  if (content_length_ && body_size_ != *content_length_) {
    throw Error(ErrorCode::internal, "the response body has {} bytes, but Content-Length is {}",
                body_size_, *content_length_);
  }
  if (is_chunked_) {
    socket_.write({"0\r\n\r\n"}, stall_timeout_);
  }
}

bool ResponseWriter::send_error(const Error& error) {
  if (is_header_sent_) {
    return false;
  }
  body_.reset();
  is_finished_ = false;
  body_size_ = 0;
  status = get_http_status(error.get_code());
  headers = {{kErrorCodeHeader, to_string(error.get_code())}};
  if (error.get_retry_after().count() > 0) {
    headers.set("Retry-After", std::to_string(error.get_retry_after().count()));
  }
  if (error.get_code() == ErrorCode::unauthenticated) {
    headers.set("WWW-Authenticate", R"(Basic realm="weir")");
  }
  send(kTextContentType, fmt::format("{}\n", error.what()));
  return true;
}

void ResponseWriter::write(ByteView data) {
  if (content_length_ && body_size_ + data.size() > *content_length_) {
    throw Error(ErrorCode::internal, "the response body exceeds its Content-Length of {}",
                *content_length_);
  }
  body_size_ += data.size();
  if (on_body_sent) {
    on_body_sent(data.size());
  }
  Bytes prefix = std::exchange(is_header_sent_, true) ? Bytes() : format_header();
  const bool is_chunk = is_chunked_ && !data.empty();
  if (is_chunk) {
    prefix += fmt::format("{:x}\r\n", data.size());
  }
  socket_.write({prefix, data, is_chunk ? "\r\n" : ""}, stall_timeout_);
}

Bytes ResponseWriter::format_header() const {
  namespace http = boost::beast::http;
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  Bytes header = fmt::format("HTTP/1.1 {} {}\r\n", status, reason);
  const auto output = std::back_inserter(header);
  for (const auto& [name, value] : headers) {
    fmt::format_to(output, "{}: {}\r\n", name, value);
  }
  if (content_length_) {
    fmt::format_to(output, "Content-Length: {}\r\n", *content_length_);
  }
  if (is_chunked_) {
    header += "Transfer-Encoding: chunked\r\n";
  }
  if (!is_keep_alive) {
    header += "Connection: close\r\n";
  }
  // Error bodies quote the client's text, which a browser must not interpret.
  return header + "X-Content-Type-Options: nosniff\r\n\r\n";
}

}  // namespace weir::net
