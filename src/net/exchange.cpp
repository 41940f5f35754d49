#include "net/exchange.h"

#include "util/text.h"

namespace weir::net {

const std::string& Request::get_parameter(std::string_view name) const {
  const auto parameter = parameters.find(name);
  if (parameter == parameters.end()) {
    throw Error(ErrorCode::invalid_input, "the request has no parameter {}", quote_text(name));
  }
  return parameter->second;
}

uint64_t Request::get_unsigned_parameter(std::string_view name) const {
  const std::string& text = get_parameter(name);
  if (const std::optional<uint64_t> value = parse_unsigned(text)) {
    return *value;
  }
  throw Error(ErrorCode::invalid_input, "parameter {} is {}, which is not a decimal number",
              quote_text(name), quote_text(text));
}

Bytes Request::read_body(uint64_t limit_bytes) {
  body.is_kept_in_memory = true;
  return read_all(body, limit_bytes, "the request body");
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): an override stores it.
std::function<void()> Response::suspend(Handler /*continuation*/) {
  throw Error(ErrorCode::internal, "the handler suspended a response that does not allow it");
}

void Response::check_client_connected() const {
  if (!is_client_connected()) {
    throw Error(ErrorCode::unavailable, "the client has closed the connection");
  }
}

void set_error_headers(const Error& error, Headers& headers) {
  constexpr std::chrono::seconds kDefaultRetryDelay{1};
  headers.set(kErrorCodeHeader, to_string(error.get_code()));
  // After `unavailable` another node may answer at once, so that hint may be zero.
  std::chrono::seconds delay = error.get_retry_after();
  if (error.get_code() == ErrorCode::overloaded) {
    delay = std::max(delay, kDefaultRetryDelay);
  }
  if (delay.count() > 0 || error.get_code() == ErrorCode::unavailable) {
    headers.set("Retry-After", std::to_string(delay.count()));
  }
}

}  // namespace weir::net
