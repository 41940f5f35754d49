#include "net/client/response_reader.h"

namespace weir::net {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxHeaderBytes = 64 * kKibibyte;
// A read into a smaller buffer goes through the reader's own, to save system calls.
constexpr size_t kMinDirectReadBytes = 32 * kKibibyte;
constexpr std::string_view kTruncationMessage =
    "the connection was closed before the end of the response";

}  // namespace

ResponseReader::ResponseReader(ByteStream& stream, MutableByteView buffer, Waiter& waiter)
    : stream_(stream), buffer_(buffer), waiter_(waiter), input_(buffer.data(), 0) {}

bool ResponseReader::read_header() {
  parser_.emplace();
  parser_->header_limit(kMaxHeaderBytes);
  parser_->body_limit(UINT64_MAX);
  while (!parser_->is_header_done()) {
    parse_some();
  }
  parser_->eager(true);
  remaining_bytes_.reset();
  if (!parser_->is_done() && parser_->content_length()) {
    remaining_bytes_ = *parser_->content_length();
  }
  return get_status() / 100 != 1;
}

Headers ResponseReader::copy_headers() const {
  Headers headers;
  for (const auto& field : parser_->get()) {
    headers.set(field.name_string(), field.value());
  }
  return headers;
}

size_t ResponseReader::read(MutableByteView buffer) {
  if (is_done()) {
    return 0;
  }
  if (remaining_bytes_) {
    return read_sized_body(buffer.first(std::min<uint64_t>(buffer.size(), *remaining_bytes_)));
  }
  auto& body = parser_->get().body();
  body.data = buffer.data();
  body.size = buffer.size();
  while (!parser_->is_done() && body.size == buffer.size()) {
    parse_some();
  }
  return buffer.size() - body.size;
}

bool ResponseReader::is_connection_reusable() const {
  return parser_ && is_done() && parser_->keep_alive() && input_.empty();
}

bool ResponseReader::is_done() const {
  return remaining_bytes_ ? *remaining_bytes_ == 0 : parser_->is_done();
}

size_t ResponseReader::read_sized_body(MutableByteView buffer) {
  size_t size = 0;
  if (input_.empty() && buffer.size() >= kMinDirectReadBytes) {
    size = stream_.read(buffer, waiter_);
  } else if (!input_.empty() || receive_input()) {
    size = input_.copy(buffer.data(), buffer.size());
    input_.remove_prefix(size);
  }
  if (size == 0) {
    waiter_.fail(kTruncationMessage);
  }
  *remaining_bytes_ -= size;
  return size;
}

void ResponseReader::parse_some() {
  boost::beast::error_code error;
  if ((needs_input_ || input_.empty()) && !receive_input()) {
    if (!parser_->is_header_done() || !parser_->need_eof()) {
      waiter_.fail(has_received_bytes_ ? kTruncationMessage
                                       : "the connection was closed without a response");
    }
    parser_->put_eof(error);
    return;
  }
  input_.remove_prefix(
      parser_->put(boost::asio::const_buffer(input_.data(), input_.size()), error));
  needs_input_ = error == http::error::need_more;
  if (error && !needs_input_ && error != http::error::need_buffer) {
    waiter_.fail("the response is not valid HTTP: " + error.message());
  }
}

bool ResponseReader::receive_input() {
  const size_t kept_size = input_.size();
  if (kept_size > kMaxHeaderBytes) {
    waiter_.fail(fmt::format("a response header exceeds {} bytes", kMaxHeaderBytes));
  }
  std::memmove(buffer_.data(), input_.data(), kept_size);
  input_ = {buffer_.data(), kept_size};
  const size_t size = stream_.read(buffer_.subspan(kept_size), waiter_);
  input_ = {buffer_.data(), kept_size + size};
  has_received_bytes_ |= size > 0;
  return size > 0;
}

}  // namespace weir::net
