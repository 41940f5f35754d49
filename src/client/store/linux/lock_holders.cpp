#include "client/store/linux/lock_holders.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "client/store/linux/git_workarounds.h"
#include "platform/linux/process_info.h"
#include "util/algorithm.h"
#include "util/error.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr size_t kSessionField = 3;
constexpr std::chrono::seconds kExitTimeout{10};
constexpr Milliseconds kExitPollInterval{20};

// The names are compared first, so that no path on an unrelated file system is resolved.
bool is_lock_path(std::span<const Path> lock_paths, const Path& name, const Path& path) {
  return std::ranges::any_of(lock_paths, [&](const Path& lock_path) {
    std::error_code absent;
    return lock_path.filename() == name && equivalent(lock_path, path, absent);
  });
}

// The value of the environment variable `name`, or an empty string.
std::string read_environment_variable(pid_t pid, std::string_view name) {
  const std::string prefix = fmt::format("{}=", name);
  const std::vector<std::string> variables =
      absl::StrSplit(read_process_file(std::to_string(pid), "environ"), '\0');
  for (const std::string& variable : variables) {
    if (variable.starts_with(prefix)) {
      return variable.substr(prefix.size());
    }
  }
  return {};
}

// Compares the directories, since each `git add` of a hook replaces the lock's inode.
bool has_lock_in_environment(pid_t pid, std::span<const Path> lock_paths) {
  const Path path = read_environment_variable(pid, "GIT_INDEX_FILE");
  const Path base = Path("/proc") / std::to_string(pid) / (path.is_absolute() ? "root" : "cwd");
  return std::ranges::any_of(lock_paths, [&](const Path& lock_path) {
    std::error_code absent;
    return lock_path.filename() == path.filename() &&
           equivalent(lock_path.parent_path(), base / path.relative_path().parent_path(), absent);
  });
}

std::vector<pid_t> list_children(pid_t parent) {
  std::vector<pid_t> pids = list_process_ids();
  std::erase_if(pids, [&](pid_t pid) { return read_parent_pid(std::to_string(pid)) != parent; });
  return pids;
}

bool has_lock_open(pid_t pid, std::span<const Path> lock_paths) {
  return std::ranges::any_of(list_writable_descriptors(pid), [&](const auto& descriptor) {
    return is_lock_path(lock_paths, descriptor.file_name, descriptor.link_path);
  });
}

bool is_ancestor(pid_t pid) {
  pid_t ancestor = read_parent_pid("self");
  while (ancestor != 0 && ancestor != pid) {
    ancestor = read_parent_pid(std::to_string(ancestor));
  }
  return ancestor == pid;
}

// kill(2) would take `pid` for one of this PID namespace, and /proc may show another.
bool try_signal_process(pid_t pid, int signal_number) {
  const FileDescriptor process(
      ::open(fmt::format("/proc/{}", pid).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return ::syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0) == 0;
}

// Whether the child `pid` of `git commit` is known to be a non-interactive hook. Any other child
// may be the user's editor. Git sets GIT_EDITOR to ":" for the hooks of a commit that starts no
// editor.
bool is_known_hook(pid_t pid) {
  std::error_code error;
  if (std::filesystem::read_symlink(fmt::format("/proc/{}/fd/0", pid), error) != "/dev/null") {
    return false;
  }
  return read_environment_variable(pid, "GIT_EDITOR") == ":" ||
         std::ranges::any_of(read_process_arguments(std::to_string(pid)), [](const Path& argument) {
           return argument.has_parent_path() && argument.filename() == "pre-commit";
         });
}

// Stops the descendants of `parent` that use one of `lock_paths` as their index, and appends them
// to `pids`. A stopped process cannot fork, so none is missed. A daemon only inherits the variable,
// and has another session.
void stop_hook_processes(pid_t parent, std::span<const Path> lock_paths, bool is_holder,
                         std::vector<pid_t>& pids) {
  const std::string session = read_process_status_field(std::to_string(parent), kSessionField);
  for (const pid_t pid : list_children(parent)) {
    if ((!is_holder || is_known_hook(pid)) &&
        read_process_status_field(std::to_string(pid), kSessionField) == session &&
        has_lock_in_environment(pid, lock_paths) && try_signal_process(pid, SIGSTOP)) {
      pids.push_back(pid);
      stop_hook_processes(pid, lock_paths, /*is_holder=*/false, pids);
    }
  }
}

}  // namespace

std::vector<pid_t> list_lock_holders(std::span<const Path> lock_paths) {
  std::vector<pid_t> holders;
  for (const pid_t pid : list_process_ids()) {
    if (is_git_process(pid) && has_lock_open(pid, lock_paths)) {
      holders.push_back(pid);
    }
    // The descendants of a hook inherit the variable.
    if (const pid_t parent = read_parent_pid(std::to_string(pid));
        is_git_process(parent) && has_lock_in_environment(pid, lock_paths) &&
        !has_lock_in_environment(parent, lock_paths)) {
      holders.push_back(parent);
    }
  }
  sort_and_deduplicate(holders);
  return holders;
}

bool kill_lock_holders(std::span<const Path> lock_paths,
                       absl::FunctionRef<void(std::string_view)> warn) {
  const std::string lock_name = quote_text(lock_paths.front().string());
  const std::vector<pid_t> holders = list_lock_holders(lock_paths);
  if (std::ranges::any_of(holders, is_ancestor)) {
    throw Error(ErrorCode::conflict, "{} is held by the Git process that runs this command",
                lock_name);
  }
  std::vector<pid_t> pids;
  for (const pid_t pid : holders) {
    // A hook that ran on would create the lock again with its next `git add`.
    std::vector<pid_t> hook_pids;
    stop_hook_processes(pid, lock_paths, /*is_holder=*/true, hook_pids);
    const bool is_killed = try_signal_process(pid, SIGKILL);
    for (const pid_t hook_pid : hook_pids) {
      try_signal_process(hook_pid, SIGKILL);
      pids.push_back(hook_pid);
    }
    if (is_killed) {
      warn(fmt::format("killed Git process {}, which held {}", pid, lock_name));
    }
  }
  const auto have_ended = [&] {
    return list_lock_holders(lock_paths).empty() && std::ranges::none_of(pids, [&](pid_t pid) {
             return has_lock_in_environment(pid, lock_paths);
           });
  };
  if (!poll_until(have_ended, kExitTimeout, kExitPollInterval)) {
    throw Error(ErrorCode::conflict, "{} is held by a Git process that cannot be killed",
                lock_name);
  }
  return !holders.empty();
}

}  // namespace weir::client
