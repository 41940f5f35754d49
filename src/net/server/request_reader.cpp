#include "net/server/request_reader.h"

#include <array>

#include "util/text.h"

namespace weir::net {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxHeaderBytes = 32 * kKibibyte;
constexpr size_t kHeaderReadBytes = 4 * kKibibyte;
constexpr size_t kBodyReadBytes = 256 * kKibibyte;
constexpr size_t kBodyPrefixBytes = 64 * kKibibyte;
constexpr size_t kScratchBytes = 16 * kKibibyte;
// A client that sends fast gives up the thread after this many pieces.
constexpr size_t kMaxDiscardCount = 256;

Request::Parameters parse_query(std::string_view query) {
  Request::Parameters parameters;
  while (!query.empty()) {
    std::string pair(query.substr(0, query.find('&')));
    query.remove_prefix(std::min(query.size(), pair.size() + 1));
    std::ranges::replace(pair, '+', ' ');
    const size_t separator = pair.find('=');
    const auto [parameter, is_new] = parameters.emplace(
        decode_url_component(pair.substr(0, separator)),
        separator == std::string::npos ? "" : decode_url_component(pair.substr(separator + 1)));
    if (!is_new && !pair.empty()) {
      throw Error(ErrorCode::invalid_input, "parameter {} is repeated; expected one value",
                  quote_text(parameter->first));
    }
  }
  return parameters;
}

}  // namespace

RequestReader::RequestReader(Socket& socket, Bytes& input, Milliseconds stall_timeout)
    : socket_(socket), input_(input), stall_timeout_(stall_timeout), input_end_(input.size()) {
  parser_.header_limit(kMaxHeaderBytes);
  // Each handler states its own limit.
  parser_.body_limit(UINT64_MAX);
}

RequestReader::~RequestReader() {
  release_buffers();
}

size_t RequestReader::release_buffers() {
  input_.substr(input_begin_, input_end_ - input_begin_).swap(input_);
  input_begin_ = 0;
  input_end_ = input_.size();
  return header_bytes_ + input_.capacity() + body_prefix_.capacity();
}

void RequestReader::rewind() {
  if (is_streaming_) {
    Bytes().swap(body_prefix_);
  }
  body_prefix_offset_ = 0;
}

bool RequestReader::try_receive_prefix() {
  while (!has_header()) {
    if (!try_parse(kHeaderReadBytes)) {
      return false;
    }
    is_continue_pending_ =
        has_header() && boost::beast::iequals(parser_.get()[http::field::expect], "100-continue");
  }
  std::array<char, kScratchBytes> buffer;
  while (!is_received_ && !is_continue_pending_ && body_prefix_.size() < kBodyPrefixBytes) {
    const size_t size = try_read_body(buffer);
    if (size == 0 && !is_received_) {
      return false;
    }
    body_prefix_.append(buffer.data(), size);
  }
  return true;
}

Request RequestReader::make_request(RequestBody& body) const {
  const auto& header = parser_.get();
  const std::string_view target = header.target();
  const size_t query_begin = std::min(target.size(), target.find('?'));
  Request request{
      .method = std::string(header.method_string()),
      .target = std::string(target),
      .path = std::string(target.substr(0, query_begin)),
      .parameters = parse_query(target.substr(std::min(target.size(), query_begin + 1))),
      .body = body,
      .has_trusted_certificate = socket_.has_trusted_certificate(),
      .client_key_digest = socket_.get_client_key_digest(),
      .edge_name = socket_.get_edge_name(),
      .peer_address = socket_.get_peer_address(),
      .round_trip_time = socket_.get_round_trip_time()};
  if (is_received_ && !is_streaming_) {
    request.buffered_bytes = header_bytes_ + body_prefix_.capacity() + input_end_ - input_begin_;
  }
  for (const auto& field : header) {
    request.headers.set(field.name_string(), field.value());
  }
  return request;
}

bool RequestReader::is_gzip_encoded() const {
  const std::string_view encoding = parser_.get()[http::field::content_encoding];
  if (encoding == "gzip" || encoding == "x-gzip") {
    return true;
  }
  if (encoding.empty() || encoding == "identity") {
    return false;
  }
  throw Error(ErrorCode::invalid_input, "unsupported Content-Encoding {}", quote_text(encoding));
}

size_t RequestReader::read(MutableByteView buffer) {
  if (body_prefix_offset_ < body_prefix_.size()) {
    const size_t size = body_prefix_.copy(buffer.data(), buffer.size(), body_prefix_offset_);
    body_prefix_offset_ += size;
    return size;
  }
  if (is_received_) {
    return 0;
  }
  if (std::exchange(is_continue_pending_, false)) {
    socket_.write({"HTTP/1.1 100 Continue\r\n\r\n"}, stall_timeout_);
  }
  is_streaming_ = true;
  const Deadline deadline = get_deadline_after(stall_timeout_);
  size_t size = 0;
  while ((size = try_read_body(buffer)) == 0 && !is_received_) {
    socket_.wait_for_input(deadline);
  }
  return size;
}

bool RequestReader::try_discard_body() {
  Bytes().swap(body_prefix_);
  std::array<char, kScratchBytes> buffer;
  for (size_t count = 0; !is_received_ && !is_continue_pending_; ++count) {
    const bool has_buffered_input = input_begin_ < input_end_ || socket_.has_buffered_input();
    if ((count >= kMaxDiscardCount && !has_buffered_input) || try_read_body(buffer) == 0) {
      return is_received_;
    }
  }
  return true;
}

size_t RequestReader::try_read_body(MutableByteView buffer) {
  auto& body = parser_.get().body();
  body.data = buffer.data();
  body.size = buffer.size();
  const size_t read_bytes = is_streaming_ ? kBodyReadBytes : kScratchBytes;
  while (!parser_.is_done() && body.size == buffer.size() && try_parse(read_bytes)) {
  }
  return buffer.size() - body.size;
}

bool RequestReader::try_parse(size_t read_bytes) {
  if (needs_input_ || input_begin_ == input_end_) {
    const size_t kept_size = input_end_ - input_begin_;
    if (kept_size > kMaxHeaderBytes) {
      throw Error(ErrorCode::limit_exceeded, "an HTTP header exceeds {} bytes", kMaxHeaderBytes);
    }
    std::memmove(input_.data(), input_.data() + input_begin_, kept_size);
    input_begin_ = 0;
    input_end_ = kept_size;
    input_.resize(std::max(input_.size(), kept_size + read_bytes));
    // After an eviction the socket reports its end, which is not the client's doing.
    socket_.get_stall_timer().end_wait();
    const std::optional<size_t> size = socket_.try_read(MutableByteView(input_).subspan(kept_size));
    if (!size) {
      return false;
    }
    if (*size == 0) {
      throw Error(ErrorCode::unavailable, "the client closed the connection");
    }
    input_end_ += *size;
  }
  const bool had_header = has_header();
  boost::beast::error_code error;
  const size_t parsed_bytes = parser_.put(
      boost::asio::const_buffer(input_.data() + input_begin_, input_end_ - input_begin_), error);
  input_begin_ += parsed_bytes;
  header_bytes_ += had_header ? 0 : parsed_bytes;
  is_received_ = parser_.is_done();
  needs_input_ = error == http::error::need_more;
  if (error && !needs_input_ && error != http::error::need_buffer) {
    throw Error(ErrorCode::invalid_input, "invalid HTTP request: {}", error.message());
  }
  return true;
}

}  // namespace weir::net
