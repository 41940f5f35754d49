// Remote-tracking refs, and the upstreams of branches.

#pragma once

#include "client/store/local_repository.h"
#include "client/workspace/history/refspec.h"

namespace weir::client {

// Every value of remote.NAME.fetch for the workspace's remote.
std::vector<Refspec> read_fetch_refspecs(const LocalRepository& repository);

// Those that store into refs/remotes/, where only the remote's values are.
std::vector<Refspec> read_refspecs(const LocalRepository& repository);

// Returns the remote-tracking ref of the remote's ref `remote_name`, if it has one.
std::optional<std::string> find_tracking_ref(const std::vector<Refspec>& refspecs,
                                             std::string_view remote_name);

// Throws invalid_input if `name`, which is to name refs on the remote `remote_name`, has the form
// of a remote-tracking branch, such as origin/main.
void check_not_tracking_name(std::string_view name, std::string_view remote_name);

// The value of branch.NAME.`key` for the ref `branch`.
std::optional<std::string> get_branch_setting(const LocalRepository& repository,
                                              std::string_view branch, std::string_view key);

// Returns the ref on the remote that the local ref `branch` follows: the configured one, or else
// the one of the same name. Returns nullopt if it follows another remote, or a local branch.
std::optional<std::string> find_upstream(const LocalRepository& repository,
                                         std::string_view branch);

// The last fetched value of the upstream of `branch`, on whichever remote that is.
std::optional<git::ObjectId> resolve_upstream(const LocalRepository& repository,
                                              std::string_view branch);

// The settings that make the ref `branch` follow the branch of the same name on `remote_name`.
std::vector<ConfigChange> get_upstream_settings(const Config& config,
                                                const std::string& remote_name,
                                                const std::string& branch);

}  // namespace weir::client
