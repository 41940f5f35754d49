#include "net/server/request_reader.h"

#include <array>

#include "util/text.h"

namespace weir::net {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxHeaderBytes = 32 * kKibibyte;
constexpr size_t kHeaderReadBytes = 4 * kKibibyte;
constexpr size_t kBodyReadBytes = 256 * kKibibyte;
constexpr auto kDiscardTimeout = std::chrono::seconds(10);

Request::Parameters parse_query(std::string_view query) {
  Request::Parameters parameters;
  while (!query.empty()) {
    std::string pair(query.substr(0, query.find('&')));
    query.remove_prefix(std::min(query.size(), pair.size() + 1));
    std::ranges::replace(pair, '+', ' ');
    const size_t separator = pair.find('=');
    parameters[decode_url_component(pair.substr(0, separator))] =
        separator == std::string::npos ? "" : decode_url_component(pair.substr(separator + 1));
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
  // An idle connection keeps no buffer.
  input_.substr(input_begin_, input_end_ - input_begin_).swap(input_);
}

bool RequestReader::read_header(Deadline deadline) {
  while (!parser_.is_header_done()) {
    if (!parse_some(deadline)) {
      return false;
    }
  }
  is_continue_pending_ = boost::beast::iequals(parser_.get()[http::field::expect], "100-continue");
  return true;
}

Request RequestReader::make_request(Source& body) const {
  const auto& header = parser_.get();
  const std::string_view target = header.target();
  const size_t query_begin = std::min(target.size(), target.find('?'));
  Request request{
      .method = std::string(header.method_string()),
      .target = std::string(target),
      .path = std::string(target.substr(0, query_begin)),
      .parameters = parse_query(target.substr(std::min(target.size(), query_begin + 1))),
      .body = body,
      .has_trusted_certificate = socket_.has_trusted_certificate()};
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
  if (std::exchange(is_continue_pending_, false)) {
    socket_.write({"HTTP/1.1 100 Continue\r\n\r\n"}, stall_timeout_);
  }
  return read_body(buffer, get_deadline_after(stall_timeout_));
}

bool RequestReader::discard_body() {
  const Deadline deadline = get_deadline_after(kDiscardTimeout);
  std::array<char, 16 * kKibibyte> buffer;
  while (!parser_.is_done() && !is_continue_pending_ && Clock::now() < deadline) {
    read_body(buffer, deadline);
  }
  return parser_.is_done();
}

size_t RequestReader::read_body(MutableByteView buffer, Deadline deadline) {
  auto& body = parser_.get().body();
  body.data = buffer.data();
  body.size = buffer.size();
  while (!parser_.is_done() && body.size == buffer.size()) {
    if (!parse_some(deadline)) {
      throw Error(ErrorCode::unavailable, "the client closed the connection inside a request body");
    }
  }
  return buffer.size() - body.size;
}

bool RequestReader::parse_some(Deadline deadline) {
  if (needs_input_ || input_begin_ == input_end_) {
    const size_t kept_size = input_end_ - input_begin_;
    if (kept_size > kMaxHeaderBytes) {
      throw Error(ErrorCode::limit_exceeded, "an HTTP header exceeds {} bytes", kMaxHeaderBytes);
    }
    std::memmove(input_.data(), input_.data() + input_begin_, kept_size);
    input_begin_ = 0;
    input_end_ = kept_size;
    const size_t read_size = parser_.is_header_done() ? kBodyReadBytes : kHeaderReadBytes;
    input_.resize(std::max(input_.size(), kept_size + read_size));
    const size_t size = socket_.read(MutableByteView(input_).subspan(kept_size), deadline);
    if (size == 0) {
      return false;
    }
    input_end_ += size;
  }
  boost::beast::error_code error;
  input_begin_ += parser_.put(
      boost::asio::const_buffer(input_.data() + input_begin_, input_end_ - input_begin_), error);
  needs_input_ = error == http::error::need_more;
  if (error && !needs_input_ && error != http::error::need_buffer) {
    throw Error(ErrorCode::invalid_input, "invalid HTTP request: {}", error.message());
  }
  return true;
}

}  // namespace weir::net
