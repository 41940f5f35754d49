// Proxy settings, with the syntax and the variables that Git has through libcurl.

#pragma once

#include <optional>

#include "net/address.h"

namespace weir::net {

// Returns the proxy for `server`, or nullopt for a direct connection. Its scheme is http, https,
// socks5 or socks5h. `setting` is HttpClientOptions::proxy. Throws invalid_input.
std::optional<Url> find_proxy(const std::optional<std::string>& setting, const Url& server);

// Whether `list`, a value of no_proxy, names `host`: by "*", by a domain that it is or lies in, or
// by an IP address or network.
bool is_excluded_from_proxy(std::string_view list, const std::string& host);

}  // namespace weir::net
