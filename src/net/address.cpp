#include "net/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

// Boost.URL is compiled into this file, so that the programs load no library for it.
#include <boost/url/src.hpp>

#include "platform/network.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::net {

std::string strip_credentials(std::string_view url) {
  const size_t separator = url.find("://");
  const size_t host_offset = url.rfind('@') + 1;
  const size_t prefix_size = separator < host_offset ? separator + 3 : 0;
  return fmt::format("{}{}", url.substr(0, prefix_size), url.substr(host_offset));
}

std::string resolve_url(std::string_view base_url, std::string_view reference) {
  const auto base = boost::urls::parse_uri(base_url);
  const auto relative = boost::urls::parse_uri_reference(reference);
  boost::urls::url result;
  if (!base || !relative || !boost::urls::resolve(*base, *relative, result)) {
    throw Error(ErrorCode::invalid_input, "invalid URL {}",
                quote_text(strip_credentials(reference)));
  }
  return result.buffer();
}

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
  constexpr char kLoopbackNetwork = 127;
  if (const auto bytes = parse_ip_address(host); bytes && bytes->size() == sizeof(uint32_t)) {
    return bytes->front() == kLoopbackNetwork;
  }
  return host == "localhost" || host == "::1";
}

Url Url::parse(std::string_view text) {
  const bool is_https = absl::StartsWithIgnoreCase(std::string(text), "https:");
  std::optional<Url> url = try_parse(text, is_https ? kHttpsPort : kHttpPort);
  if (!url || (url->scheme != "http" && url->scheme != "https")) {
    throw Error(ErrorCode::invalid_input,
                "invalid URL {}: expected http://HOST[:PORT]/PATH or https://HOST[:PORT]/PATH",
                quote_text(strip_credentials(text)));
  }
  return std::move(*url);
}

std::optional<Url> Url::try_parse(std::string_view text, uint16_t default_port) {
  // Boost.URL 1.81 fails an assertion for some malformed URLs that have no authority.
  if (text.find(':') != text.find("://")) {
    return std::nullopt;
  }
  const auto parsed = boost::urls::parse_uri(text);
  if (!parsed) {
    return std::nullopt;
  }
  // The host stays encoded, so it cannot hold a control character.
  const std::string host(parsed->encoded_host_address());
  const std::optional<uint64_t> port =
      parsed->port().empty() ? default_port : parse_unsigned(parsed->port());
  if (host.empty() || !port || *port > UINT16_MAX) {
    return std::nullopt;
  }
  std::string path(parsed->encoded_path());
  path.erase(path.find_last_not_of('/') + 1);
  return Url{.scheme = absl::AsciiStrToLower(std::string(parsed->scheme())),
             .user = parsed->user(),
             .password = parsed->password(),
             .address = {host, static_cast<uint16_t>(*port)},
             .path = std::move(path)};
}

std::string Url::get_authority() const {
  const std::string text = address.to_string();
  return address.port == (scheme == "https" ? kHttpsPort : kHttpPort)
             ? text.substr(0, text.rfind(':'))
             : text;
}

std::string Url::get_origin() const {
  return fmt::format("{}://{}", scheme, address.to_string());
}

}  // namespace weir::net
