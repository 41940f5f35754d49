#include "net/client/proxy.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "util/error.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr uint16_t kDefaultProxyPort = 1080;

std::string get_first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') {
      return value;
    }
  }
  return "";
}

// HTTP_PROXY is ignored, since a CGI program gets it from a request's header.
std::string get_proxy_variable(const Url& server) {
  return server.scheme == "https"
             ? get_first_variable({"https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"})
             : get_first_variable({"http_proxy", "all_proxy", "ALL_PROXY"});
}

Url parse_proxy(const std::string& text) {
  std::optional<Url> proxy =
      Url::try_parse(text.find("://") == std::string::npos ? "http://" + text : text,
                     text.starts_with("https:") ? kHttpsPort : kDefaultProxyPort);
  constexpr std::string_view kSchemes[] = {"http", "https", "socks5", "socks5h"};
  if (!proxy || std::ranges::count(kSchemes, proxy->scheme) == 0) {
    throw Error(ErrorCode::invalid_input,
                "invalid proxy {}: expected [SCHEME://][USER:PASSWORD@]HOST[:PORT] with the scheme "
                "http, https, socks5 or socks5h",
                quote_text(strip_credentials(text)));
  }
  return std::move(*proxy);
}

// `network` is "ADDRESS" or "ADDRESS/PREFIX_LENGTH".
bool is_in_network(ByteView address, std::string_view network) {
  const size_t slash = network.find('/');
  const std::optional<Bytes> prefix = parse_ip_address(std::string(network.substr(0, slash)));
  const std::optional<uint64_t> bit_count = slash == std::string_view::npos
                                                ? 8 * address.size()
                                                : parse_unsigned(network.substr(slash + 1));
  if (!prefix || prefix->size() != address.size() || !bit_count ||
      *bit_count > 8 * address.size()) {
    return false;
  }
  for (size_t bit = 0; bit < *bit_count; ++bit) {
    if (((address[bit / 8] ^ (*prefix)[bit / 8]) & (0x80 >> bit % 8)) != 0) {
      return false;
    }
  }
  return true;
}

std::string normalize_domain(const std::string& name) {
  return "." + absl::AsciiStrToLower(absl::StripSuffix(absl::StripPrefix(name, "."), "."));
}

}  // namespace

std::optional<Url> find_proxy(const std::optional<std::string>& setting, const Url& server) {
  const std::string text = setting ? *setting : get_proxy_variable(server);
  if (text.empty() ||
      is_excluded_from_proxy(get_first_variable({"no_proxy", "NO_PROXY"}), server.address.host)) {
    return std::nullopt;
  }
  return parse_proxy(text);
}

bool is_excluded_from_proxy(std::string_view list, const std::string& host) {
  const std::optional<Bytes> address = parse_ip_address(host);
  const std::vector<std::string> entries =
      absl::StrSplit(std::string(list), absl::ByAnyChar(", \t"), absl::SkipEmpty());
  return std::ranges::any_of(entries, [&](const std::string& entry) {
    return entry == "*" || (address ? is_in_network(*address, entry)
                                    : normalize_domain(host).ends_with(normalize_domain(entry)));
  });
}

}  // namespace weir::net
