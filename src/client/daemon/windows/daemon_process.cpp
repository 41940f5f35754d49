#include "client/daemon/daemon_process.h"

#include "client/daemon/daemon.pb.h"
#include "client/daemon/daemon_client.h"
#include "client/daemon/local_stream.h"
#include "client/location/workspace_id.h"
#include "platform/environment.h"
#include "platform/file_names.h"
#include "platform/process.h"
#include "platform/windows/detached_process.h"
#include "platform/windows/system_call.h"
#include "util/retry.h"

namespace weir::client {

Path get_host_state_path(std::string_view name) {
  const Path state_directory = get_user_directory("XDG_STATE_HOME", "~/.local/state");
  return Path(normalize_separators(state_directory)) / "weir" /
         fmt::format("{}-{}", name, get_host_name());
}

Bytes encode_workspace_request(const Path& work_tree, const std::vector<std::string>&) {
  proto::WorkspaceRequest request;
  request.set_work_tree(work_tree.string());
  request.set_workspace_id(read_workspace_id(work_tree));
  return request.SerializeAsString();
}

Path get_daemon_directory() {
  return get_host_state_path("daemon");
}

void create_daemon_directory() {
  create_directories_durably(get_daemon_directory());
}

void start_daemon() {
  create_daemon_directory();
  const File input = File::open_null_device();
  const File log = open_daemon_log();
  // Its current directory cannot be removed, so that is no workspace.
  const FileDescriptor process =
      start_detached_process({.arguments = {get_weir_program_path(), "daemon", "run"},
                              .added_environment = {"WEIR_TOKEN"},
                              .directory = get_weir_program_path().parent_path(),
                              .input_descriptor = input.get_descriptor(),
                              .output_descriptor = log.get_descriptor(),
                              .error_descriptor = log.get_descriptor(),
                              .is_group_leader = true});
  DWORD exit_code = STILL_ACTIVE;
  const auto has_started = [&] {
    ::GetExitCodeProcess(to_handle(process.get()), &exit_code);
    return exit_code != STILL_ACTIVE || LocalStream::try_connect_at_once(get_daemon_socket_path());
  };
  if (!poll_until(has_started, kDaemonStartTimeout, Milliseconds(5)) ||
      (exit_code != STILL_ACTIVE && exit_code != 0)) {
    throw Error(ErrorCode::io_failure, "cannot start the Weir daemon; {} has the cause",
                quote_text(log.get_path().string()));
  }
}

void prepare_daemon_process(bool detaches) {
  if (detaches) {
    throw Error(ErrorCode::invalid_input, "--detach is not available on Windows");
  }
}

bool stop_daemon() {
  return stop_daemon_in(get_daemon_directory());
}

}  // namespace weir::client
