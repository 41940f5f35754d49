#include "net/http.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "net/address.h"
#include "util/text.h"

namespace weir::net {
namespace {

auto find_field(auto& fields, std::string_view name) {
  return std::ranges::find_if(fields, [&](const Headers::Field& field) {
    return absl::EqualsIgnoreCase(field.first, {name.data(), name.size()});
  });
}

// For responses of other servers, such as proxies and etcd.
ErrorCode infer_error_code(int status) {
  switch (status) {
    case 401:
      return ErrorCode::unauthenticated;
    case 403:
      return ErrorCode::permission_denied;
    case 404:
      return ErrorCode::not_found;
    case 409:
      return ErrorCode::conflict;
    case 410:
      return ErrorCode::expired;
    case 413:
      return ErrorCode::limit_exceeded;
    case 429:
      return ErrorCode::overloaded;
    default:
      return status == 408 || status >= 500 ? ErrorCode::unavailable : ErrorCode::invalid_input;
  }
}

// Keeps only the line breaks that start an indented list item, which cannot pass for a new message.
std::string escape_message(std::string_view message) {
  constexpr std::string_view kItemStart = "\n  ";
  std::string escaped;
  for (size_t end = message.find(kItemStart); end != std::string_view::npos;
       end = message.find(kItemStart)) {
    escaped.append(escape_text(message.substr(0, end))).append(kItemStart);
    message.remove_prefix(end + kItemStart.size());
  }
  return escaped + escape_text(message);
}

}  // namespace

Headers::Headers(std::initializer_list<std::pair<std::string_view, std::string_view>> fields) {
  for (const auto& [name, value] : fields) {
    set(name, value);
  }
}

void Headers::set(std::string_view name, std::string_view value) {
  constexpr std::string_view kForbidden("\r\n\0", 3);
  if (name.find_first_of(kForbidden) != std::string_view::npos ||
      value.find_first_of(kForbidden) != std::string_view::npos) {
    throw Error(ErrorCode::invalid_input, "header {} contains a CR, LF or NUL", quote_text(name));
  }
  if (const auto field = find_field(fields_, name); field != fields_.end()) {
    field->second = value;
  } else {
    fields_.emplace_back(name, value);
  }
}

std::optional<std::string_view> Headers::find(std::string_view name) const {
  const auto field = find_field(fields_, name);
  return field == fields_.end() ? std::nullopt : std::optional<std::string_view>(field->second);
}

std::string format_basic_authorization(std::string_view user, std::string_view password) {
  return "Basic " + encode_base64(fmt::format("{}:{}", user, password));
}

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_input:
      return 400;
    case ErrorCode::unauthenticated:
      return 401;
    case ErrorCode::permission_denied:
      return 403;
    case ErrorCode::not_found:
      return 404;
    case ErrorCode::conflict:
      return 409;
    case ErrorCode::expired:
      return 410;
    case ErrorCode::limit_exceeded:
      return 413;
    case ErrorCode::overloaded:
      return 429;
    case ErrorCode::unavailable:
      return 503;
    case ErrorCode::corruption:
    case ErrorCode::io_failure:
    case ErrorCode::internal:
      break;
  }
  return 500;
}

Error make_response_error(int status, const Headers& headers, std::string_view body) {
  if (const auto location = headers.find("Location"); location && status / 100 == 3) {
    return {ErrorCode::invalid_input, "the server redirects to {} (HTTP status {})",
            quote_text(strip_credentials(*location)), status};
  }
  const std::optional<ErrorCode> code =
      parse_error_code(headers.find(kErrorCodeHeader).value_or(""));
  const std::string_view message = body.substr(0, body.find_last_not_of("\r\n") + 1);
  const Error error =
      code ? Error(*code, "{}", escape_message(message))
           : Error(infer_error_code(status), "HTTP status {}: {}", status, quote_text(message));
  constexpr uint64_t kMaxRetryAfterSeconds = 3600;
  const uint64_t delay = parse_unsigned(headers.find("Retry-After").value_or("")).value_or(0);
  return error.with_retry_after(std::chrono::seconds(std::min(delay, kMaxRetryAfterSeconds)));
}

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) ||
        std::string_view("-._~").find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return encoded;
}

std::string decode_url_component(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const std::optional<Bytes> byte = decode_hex(text.substr(index + 1, 2));
    if (!byte || byte->empty()) {
      throw Error(ErrorCode::invalid_input, "malformed percent escape in {}", quote_text(text));
    }
    decoded += *byte;
    index += 2;
  }
  return decoded;
}

}  // namespace weir::net
