#include "net/address.h"

#include <arpa/inet.h>
#include <curl/curl.h>

#include "util/c_pointer.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::net {
namespace {

// Returns an empty string if the URL has no such part.
std::string get_url_part(CURLU* url, CURLUPart part, unsigned flags = 0) {
  char* text = nullptr;
  curl_url_get(url, part, &text, flags);
  const CPointer<char, curl_free> owner(text);
  return text == nullptr ? "" : text;
}

}  // namespace

Address Address::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  const std::optional<uint64_t> port = parse_unsigned(text.substr(colon + 1));
  if (colon == std::string_view::npos || host.empty() || !port || *port > UINT16_MAX) {
    throw Error(ErrorCode::invalid_input, "invalid address {}: expected HOST:PORT",
                quote_text(text));
  }
  return {.host = std::string(host), .port = static_cast<uint16_t>(*port)};
}

std::string Address::to_string() const {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

bool Address::is_loopback() const {
  in_addr ipv4{};
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1) {
    return ntohl(ipv4.s_addr) >> 24 == IN_LOOPBACKNET;
  }
  return host == "localhost" || host == "::1";
}

Url Url::parse(std::string_view text) {
  const CPointer<CURLU, curl_url_cleanup> handle(curl_url());
  const CURLUcode result = curl_url_set(handle.get(), CURLUPART_URL, std::string(text).c_str(), 0);
  Url url{.scheme = get_url_part(handle.get(), CURLUPART_SCHEME)};
  if (result != CURLUE_OK || (url.scheme != "http" && url.scheme != "https")) {
    throw Error(ErrorCode::invalid_input,
                "invalid URL {}: expected http://HOST[:PORT]/PATH or https://HOST[:PORT]/PATH",
                quote_text(text.substr(text.rfind('@') + 1)));
  }
  url.user = get_url_part(handle.get(), CURLUPART_USER, CURLU_URLDECODE);
  url.password = get_url_part(handle.get(), CURLUPART_PASSWORD, CURLU_URLDECODE);
  url.address = Address::parse(get_url_part(handle.get(), CURLUPART_HOST) + ":" +
                               get_url_part(handle.get(), CURLUPART_PORT, CURLU_DEFAULT_PORT));
  url.path = get_url_part(handle.get(), CURLUPART_PATH);
  url.path.erase(url.path.find_last_not_of('/') + 1);
  return url;
}

std::string Url::get_authority() const {
  const std::string text = address.to_string();
  return address.port == (scheme == "https" ? 443 : 80) ? text.substr(0, text.rfind(':')) : text;
}

std::string Url::get_origin() const {
  return fmt::format("{}://{}", scheme, address.to_string());
}

}  // namespace weir::net
