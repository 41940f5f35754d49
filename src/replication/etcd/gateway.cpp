#include "replication/etcd/gateway.h"

#include "util/text.h"

namespace weir::replication {
namespace {

// A watch on an idle log is silent between retention ticks, and is reopened after this long.
constexpr std::chrono::minutes kStreamStallTimeout{5};
constexpr size_t kStreamBufferBytes = 256 * kKibibyte;

net::ClientRequest make_request(const std::string& url, ByteView body,
                                const std::stop_token& stop_token) {
  return {.method = "POST",
          .url = url,
          .headers = {{"Content-Type", net::kJsonContentType}},
          .body = body,
          .stop_token = stop_token,
          .is_error_status_accepted = true};
}

Json parse_message(std::string_view text) {
  Json message = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!message.is_object() || message.contains("error")) {
    const Json& cause = get_field(message, "message");
    throw Error(ErrorCode::unavailable, "etcd answered {}",
                quote_text(cause.is_string() ? cause.get_ref<const std::string&>() : text));
  }
  return message;
}

[[noreturn]] void throw_malformed_field(const char* name) {
  throw Error(ErrorCode::unavailable, "etcd answered with a malformed field '{}'", name);
}

}  // namespace

Json call_gateway(net::HttpClient& http, const std::string& url, const Json& request,
                  Deadline deadline, const std::stop_token& stop_token) {
  const std::string body = request.dump();
  net::ClientRequest http_request = make_request(url, body, stop_token);
  http_request.deadline = deadline;
  const net::ClientResponse response = http.send(http_request);
  Json message = parse_message(response.body);
  if (response.status != 200) {
    throw Error(ErrorCode::unavailable, "etcd answered with HTTP status {}", response.status);
  }
  return message;
}

void stream_from_gateway(net::HttpClient& http, const std::string& url, const Json& request,
                         absl::FunctionRef<void(const Json& result)> visitor,
                         const std::stop_token& stop_token) {
  const std::string body = request.dump();
  net::ClientRequest http_request = make_request(url, body, stop_token);
  http_request.stall_timeout = kStreamStallTimeout;
  const std::unique_ptr<net::ResponseStream> stream = http.open(http_request);
  Bytes buffer(kStreamBufferBytes, '\0');
  std::string line;
  while (const size_t size = stream->read(buffer)) {
    std::string_view received(buffer.data(), size);
    for (size_t end = received.find('\n'); end != std::string_view::npos;
         end = received.find('\n')) {
      line += received.substr(0, end);
      received.remove_prefix(end + 1);
      visitor(get_field(parse_message(std::exchange(line, {})), "result"));
    }
    line += received;
  }
}

const Json& get_field(const Json& object, const char* name) {
  static const Json null_value;
  const auto field = object.find(name);
  return field == object.end() ? null_value : *field;
}

uint64_t get_integer_field(const Json& object, const char* name) {
  const Json& field = get_field(object, name);
  if (field.is_null()) {
    return 0;
  }
  if (field.is_string()) {
    if (const std::optional<uint64_t> value = parse_unsigned(field.get_ref<const std::string&>())) {
      return *value;
    }
  }
  throw_malformed_field(name);
}

Bytes get_bytes_field(const Json& object, const char* name) {
  const Json& field = get_field(object, name);
  if (field.is_null()) {
    return {};
  }
  if (field.is_string()) {
    if (std::optional<Bytes> value = decode_base64(field.get_ref<const std::string&>())) {
      return std::move(*value);
    }
  }
  throw_malformed_field(name);
}

}  // namespace weir::replication
