#pragma once

#include "client/store/config.h"

namespace weir::client {

inline constexpr std::string_view kDefaultRemoteName = "origin";

// In the order of the configuration. A remote with several URLs is repeated.
std::vector<std::string> list_remote_names(const Config& config);

// The remote that Weir serves: the one with the remote helper, or else a promisor remote, "origin"
// or the first remote.
std::string choose_remote_name(const Config& config);

// The URL that Git fetches from, after url.BASE.insteadOf. Returns nullopt for an unknown remote.
std::optional<std::string> find_remote_url(const GitDirectory& directory, const Config& config,
                                           const std::string& remote_name);

// The URLs that Git pushes to, after remote.NAME.pushurl and the rewrites. The remote must exist.
std::vector<std::string> list_push_urls(const GitDirectory& directory, const Config& config,
                                        const std::string& remote_name);

// Throws invalid_input if protocol.allow, GIT_ALLOW_PROTOCOL or transfer.credentialsInUrl forbids
// the use of `url`.
void check_url_allowed(const Config& config, const std::string& url);

}  // namespace weir::client
