#include "net/client/transfer.h"

#include "net/client/proxy.h"
#include "util/text.h"

namespace weir::net {
namespace {

// A request body is sent in parts of this size. After each, an early response is noticed.
constexpr size_t kUploadPartBytes = 256 * kKibibyte;
// A body up to this size shares a system call with the header.
constexpr size_t kMaxJoinedBodyBytes = 16 * kKibibyte;
constexpr size_t kMinReadStepBytes = 4 * kKibibyte;
constexpr size_t kMaxErrorBodyBytes = 64 * kKibibyte;
constexpr int kProxyAuthenticationRequired = 407;

size_t find_path_offset(std::string_view url) {
  return std::min(url.size(), url.find('/', sizeof("https://") - 1));
}

Route find_route(const HttpClientOptions& options, std::string_view url) {
  Url server = Url::parse(url.substr(0, find_path_offset(url)));
  std::optional<Url> proxy = find_proxy(options.proxy, server);
  return {std::move(server), std::move(proxy)};
}

}  // namespace

Transfer::Transfer(ConnectionPool& pool, const HttpClientOptions& options, ClientRequest request)
    : pool_(pool),
      request_(std::move(request)),
      route_(find_route(options, request_.url)),
      waiter_(request_, route_.describe()) {
  const std::string header = format_header(options);
  if (!try_idle_connection(header)) {
    exchange(pool_.connect(route_, waiter_), header);
  }
  if (get_status() == kProxyAuthenticationRequired) {
    waiter_.fail("the proxy requires a valid user name and password (status 407)");
  }
}

Transfer::~Transfer() {
  if (is_request_sent_ && reader_->is_connection_reusable()) {
    pool_.add_idle(route_, std::move(connection_));
  }
}

std::string Transfer::format_header(const HttpClientOptions& options) const {
  const Url& server = route_.server;
  std::string target = request_.url.substr(find_path_offset(request_.url));
  Headers headers = {{"Host", server.get_authority()}, {"User-Agent", "weir/" WEIR_VERSION}};
  if (!server.user.empty() || !server.password.empty()) {
    headers.set("Authorization", format_basic_authorization(server.user, server.password));
  }
  if (route_.is_forwarded()) {
    target.insert(0, "http://" + server.get_authority());
    headers.set("Proxy-Authorization", route_.get_proxy_authorization());
  }
  if (request_.method != "GET") {
    headers.set("Content-Type", kBinaryContentType);
  }
  for (const Headers* overrides : {&options.headers, &request_.headers}) {
    for (const auto& [name, value] : *overrides) {
      headers.set(name, value);
    }
  }
  const bool is_chunked = request_.body_source != nullptr;
  const bool is_sized = !is_chunked && (request_.method != "GET" || !request_.body.empty());
  headers.set("Transfer-Encoding", is_chunked ? "chunked" : "");
  headers.set("Content-Length", is_sized ? std::to_string(request_.body.size()) : "");
  return format_request_header(request_.method, target.empty() ? "/" : target, headers);
}

bool Transfer::try_idle_connection(const std::string& header) {
  std::optional<ClientConnection> connection = pool_.take_idle(route_, waiter_);
  if (!connection) {
    return false;
  }
  try {
    exchange(std::move(*connection), header);
    return true;
  } catch (const Error&) {
    // After a timeout the server may still be working on the request.
    if (request_.body_source != nullptr || reader_->has_received_bytes() || waiter_.has_expired()) {
      throw;
    }
    return false;
  }
}

void Transfer::exchange(ClientConnection connection, const std::string& header) {
  connection_ = std::move(connection);
  reader_.emplace(*connection_.stream, connection_.get_buffer(), waiter_);
  is_request_sent_ =
      request_.body_source != nullptr ? send_chunked_request(header) : send_sized_request(header);
  while (!has_final_header_) {
    receive_header();
  }
}

bool Transfer::send_sized_request(const std::string& header) {
  const size_t joined_size = request_.body.size() <= kMaxJoinedBodyBytes ? request_.body.size() : 0;
  connection_.stream->write(header + Bytes(request_.body.substr(0, joined_size)), waiter_);
  for (size_t offset = joined_size; offset < request_.body.size(); offset += kUploadPartBytes) {
    if (!send_part(request_.body.substr(offset, kUploadPartBytes))) {
      return false;
    }
  }
  return true;
}

bool Transfer::send_chunked_request(const std::string& header) {
  connection_.stream->write(header, waiter_);
  // Each chunk is built in place: a size of fixed width, CRLF, the data, CRLF.
  constexpr size_t kPrefixBytes = 8;
  const auto chunk = std::make_unique_for_overwrite<char[]>(kPrefixBytes + kUploadPartBytes + 2);
  char* const data = chunk.get() + kPrefixBytes;
  while (const size_t size = request_.body_source->read({data, kUploadPartBytes})) {
    fmt::format_to(chunk.get(), "{:06x}\r\n", size);
    if (!send_part({chunk.get(), fmt::format_to(data + size, "\r\n")})) {
      return false;
    }
  }
  return send_part("0\r\n\r\n");
}

bool Transfer::send_part(ByteView data) {
  ByteStream& stream = *connection_.stream;
  if (!has_final_header_ && stream.has_input(waiter_)) {
    receive_header();
  }
  if (has_final_header_ && get_status() / 100 != 2) {
    return false;
  }
  try {
    stream.write(data, waiter_);
    return true;
  } catch (const Error&) {
    // A server may answer and close while the write waits.
    if (!has_final_header_ && !stream.has_input(waiter_)) {
      throw;
    }
    return false;
  }
}

void Transfer::receive_header() {
  has_final_header_ = reader_->read_header();
  headers_ = reader_->copy_headers();
}

void Transfer::check_status() {
  if (get_status() / 100 != 2) {
    Bytes message(kMaxErrorBodyBytes, '\0');
    message.resize(read_fully(*this, message));
    throw make_response_error(get_status(), headers_, message);
  }
}

Bytes Transfer::read_remaining_body(uint64_t limit_bytes) {
  const std::optional<uint64_t> declared_size =
      parse_unsigned(headers_.find("Content-Length").value_or(""));
  Bytes body;
  size_t size = 0;
  while (std::max(size, declared_size.value_or(0)) <= limit_bytes) {
    if (size == body.size()) {
      // With one spare byte, the read that finds the end needs no larger buffer.
      body.resize(std::max(declared_size.value_or(kMinReadStepBytes) + 1, 2 * size));
    }
    const size_t count = read(MutableByteView(body).subspan(size));
    if (count == 0) {
      body.resize(size);
      return body;
    }
    size += count;
  }
  throw Error(ErrorCode::limit_exceeded, "the response body exceeds the limit of {} bytes",
              limit_bytes);
}

}  // namespace weir::net
