#include "client/daemon/daemon_client.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "client/auth/token_variable.h"
#include "client/daemon/daemon.pb.h"
#include "client/daemon/local_socket.h"
#include "client/location/workspace_id.h"
#include "client/store/staged_file.h"
#include "platform/child_process.h"
#include "platform/environment.h"
#include "platform/file_system.h"
#include "platform/linux/system_call.h"
#include "platform/process.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kStartTimeout{30};
constexpr uint64_t kMaxLogBytes = 4 * kMebibyte;
constexpr std::string_view kSocketName = "socket";
constexpr std::string_view kGroupInfix = "-group-";

// The directory of the daemon of the group that owns it. Those of other groups extend its name.
Path get_default_daemon_directory() {
  struct stat mount_namespace{};
  ::stat("/proc/self/ns/mnt", &mount_namespace);
  return fmt::format("{}-{}", get_host_state_path("daemon").string(), mount_namespace.st_ino);
}

bool stop_daemon_in(const Path& directory_path) {
  try {
    if (!try_call(directory_path / kSocketName, kDaemonStopMethod)) {
      return false;
    }
  } catch (const Disconnection&) {  // NOLINT(bugprone-empty-catch): it was ending anyway.
  }
  // A daemon that another command starts right after must not be waited for without end.
  const File directory = open_with_flags(directory_path, O_RDONLY | O_DIRECTORY);
  poll_until([&] { return directory.try_lock(); }, kStartTimeout, Milliseconds(5));
  return true;
}

void start_daemon() {
  create_daemon_directory();
  std::filesystem::permissions(get_daemon_directory(), std::filesystem::perms::owner_all);
  const File input = File::open("/dev/null", OpenMode::read);
  const File log = File::open(get_daemon_log_path(), OpenMode::append);
  if (log.get_size() > kMaxLogBytes) {
    log.truncate(0);
  }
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

Path get_daemon_socket_path() {
  return get_daemon_directory() / kSocketName;
}

Path get_daemon_log_path() {
  return get_daemon_directory() / "log";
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

Bytes call_daemon(std::string_view method, ByteView request, std::chrono::seconds timeout) {
  RetrySchedule schedule({.timeout = timeout.count() > 0 ? timeout : kStartTimeout,
                          .first_delay = Milliseconds(2),
                          .max_delay = Milliseconds(200)});
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    try {
      if (std::optional<Bytes> response =
              try_call(get_daemon_socket_path(), method, request, timeout)) {
        return std::move(*response);
      }
    } catch (const Disconnection&) {  // NOLINT(bugprone-empty-catch): the next daemon answers.
    }
    if (!is_first_attempt && !schedule.wait_for_next_attempt()) {
      throw Error(ErrorCode::unavailable, "the Weir daemon does not answer; see {}",
                  quote_text(get_daemon_log_path().string()));
    }
    start_daemon();
  }
}

std::optional<Bytes> call_daemon_if_running(std::string_view method, ByteView request) {
  try {
    return try_call(get_daemon_socket_path(), method, request);
  } catch (const Disconnection&) {
    return std::nullopt;
  }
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

}  // namespace weir::client
