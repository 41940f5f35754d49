#include "server/http/credentials.h"

#include <absl/strings/ascii.h>

#include "util/text.h"

namespace weir::server {

Credentials parse_credentials(const net::Headers& headers) {
  const std::string_view header = headers.find("Authorization").value_or("");
  const size_t space = header.find(' ');
  std::string scheme(header.substr(0, space));
  absl::AsciiStrToLower(&scheme);
  const std::string_view value = header.substr(space + 1);
  if (scheme == "bearer") {
    return {.secret = std::string(value)};
  }
  const Bytes pair = scheme == "basic" ? decode_base64(value).value_or("") : "";
  const size_t colon = pair.find(':');
  if (colon == Bytes::npos) {
    return {};
  }
  return {.user = pair.substr(0, colon), .secret = pair.substr(colon + 1)};
}

}  // namespace weir::server
