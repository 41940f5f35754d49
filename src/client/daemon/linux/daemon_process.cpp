#include "client/daemon/daemon_process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>

#include "client/auth/token_variable.h"
#include "client/daemon/daemon.pb.h"
#include "client/daemon/daemon_client.h"
#include "client/location/workspace_id.h"
#include "client/store/staged_file.h"
#include "platform/child_process.h"
#include "platform/environment.h"
#include "platform/file_system.h"
#include "platform/process.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kGroupInfix = "-group-";

// The directory of the daemon of the group that owns it. Those of other groups extend its name.
Path get_default_daemon_directory() {
  struct stat mount_namespace{};
  ::stat("/proc/self/ns/mnt", &mount_namespace);
  return fmt::format("{}-{}", get_host_state_path("daemon").string(), mount_namespace.st_ino);
}

}  // namespace

Path get_host_state_path(std::string_view name) {
  Path root = find_environment_variable("XDG_STATE_HOME").value_or("");
  if (!root.is_absolute()) {
    root = expand_home_directory("~/.local/state");
  }
  utsname machine{};
  ::uname(&machine);
  return root / "weir" / fmt::format("{}-{}", name, machine.nodename);
}

Path get_daemon_directory() {
  Path directory = get_default_daemon_directory();
  if (struct stat status{};
      ::stat(directory.c_str(), &status) == 0 && status.st_gid != ::getegid()) {
    directory += fmt::format("{}{}", kGroupInfix, ::getegid());
  }
  return directory;
}

void create_daemon_directory() {
  // The group of the default directory is known only once it exists, as below a setgid directory.
  create_directories_durably(get_default_daemon_directory());
  create_directories_durably(get_daemon_directory());
}

Bytes encode_workspace_request(const Path& work_tree,
                               const std::vector<std::string>& token_origins) {
  constexpr std::array<std::string_view, 7> kOmittedVariables = {
      "GIT_DIR=",    "GIT_WORK_TREE=",  "GIT_INDEX_FILE=",     "GIT_OBJECT_DIRECTORY=",
      "GIT_PREFIX=", "GIT_COMMON_DIR=", "GIT_TERMINAL_PROMPT="};
  proto::WorkspaceRequest request;
  request.set_work_tree(work_tree.string());
  request.set_workspace_id(read_workspace_id(work_tree));
  request.set_umask(::umask(0));
  ::umask(request.umask());
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (std::ranges::none_of(kOmittedVariables,
                             [&](std::string_view name) { return text.starts_with(name); })) {
      request.add_environment(*variable);
    }
  }
  request.add_environment("GIT_TERMINAL_PROMPT=0");
  request.add_environment(format_token_binding(token_origins));
  return request.SerializeAsString();
}

bool stop_daemon() {
  const Path default_directory = get_default_daemon_directory();
  const std::string group_prefix = default_directory.string() + std::string(kGroupInfix);
  bool was_running = stop_daemon_in(default_directory);
  for (const Path& directory : list_directory(default_directory.parent_path())) {
    if (directory.string().starts_with(group_prefix) && stop_daemon_in(directory)) {
      was_running = true;
    }
  }
  return was_running;
}

void start_daemon() {
  create_daemon_directory();
  std::filesystem::permissions(get_daemon_directory(), std::filesystem::perms::owner_all);
  const File input = File::open("/dev/null", OpenMode::read);
  const File log = open_daemon_log();
  // The process ends once it listens, or has found that another daemon holds the lock.
  ChildProcess process({.arguments = {get_weir_program_path(), "daemon", "run", "--detach"},
                        .directory = "/",
                        .input_descriptor = input.get_descriptor(),
                        .output_descriptor = log.get_descriptor(),
                        .error_descriptor = log.get_descriptor()});
  if (process.wait_for_exit().code != 0) {
    throw Error(ErrorCode::io_failure, "cannot start the Weir daemon; {} has the cause",
                quote_text(log.get_path().string()));
  }
}

void prepare_daemon_process(bool detaches) {
  if (detaches && ::daemon(/*nochdir=*/0, /*noclose=*/1) != 0) {
    throw_system_error("detach", "the daemon");
  }
  std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace weir::client
