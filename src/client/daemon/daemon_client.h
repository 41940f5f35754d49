// How a command finds, starts and calls the user's daemon. All functions are thread-safe.

#pragma once

#include <chrono>

#include "platform/file.h"

namespace weir::client {

inline constexpr std::string_view kDaemonStatusMethod = "status";  // The response is JSON.
inline constexpr std::string_view kDaemonStopMethod = "stop";
inline constexpr std::string_view kRenewPinsMethod = "renew-pins";  // Takes a WorkspaceRequest.

// The path `name`-HOST, below $XDG_STATE_HOME or ~/.local/state.
Path get_host_state_path(std::string_view name);

// Holds the daemon's socket, lock, log and state. Each machine and mount namespace that shares the
// home directory has its own daemon. So has each effective group id, since FUSE admits only
// processes with the group id of the one that has mounted.
Path get_daemon_directory();
void create_daemon_directory();
Path get_daemon_socket_path();
Path get_daemon_log_path();

// A WorkspaceRequest with this process's umask and environment, without the variables by which Git
// names one repository. Call it while no other thread creates files.
// WEIR_TOKEN is bound to `token_origins`.
Bytes encode_workspace_request(const Path& work_tree,
                               const std::vector<std::string>& token_origins);

// Starts the daemon unless it runs, and calls `method`. If the daemon ends during the call, another
// one gets it, so `method` must be idempotent. Throws the handler's Error.
// It throws unavailable if the daemon is paused, or after a `timeout` other than zero.
Bytes call_daemon(std::string_view method, ByteView request = {},
                  std::chrono::seconds timeout = {});

// Starts no daemon. Returns nullopt if none runs, or it ends during the call.
std::optional<Bytes> call_daemon_if_running(std::string_view method, ByteView request = {});

// Stops the daemon of each group id. Returns once they have ended, or false if none ran.
bool stop_daemon();

}  // namespace weir::client
