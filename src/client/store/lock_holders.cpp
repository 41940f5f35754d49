#include "client/store/lock_holders.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "client/store/git_workarounds.h"
#include "util/algorithm.h"
#include "util/error.h"
#include "util/process_info.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kIndexVariablePrefix = "GIT_INDEX_FILE=";
constexpr std::chrono::seconds kExitTimeout{10};
constexpr Milliseconds kExitPollInterval{20};

// The names are compared first, so that no path on an unrelated file system is resolved.
bool is_lock_path(std::span<const Path> lock_paths, const Path& name, const Path& path) {
  return std::ranges::any_of(lock_paths, [&](const Path& lock_path) {
    std::error_code absent;
    return lock_path.filename() == name && equivalent(lock_path, path, absent);
  });
}

bool has_lock_in_environment(pid_t pid, std::span<const Path> lock_paths) {
  const std::string name = std::to_string(pid);
  const std::vector<std::string> variables =
      absl::StrSplit(read_process_file(name, "environ"), '\0');
  return std::ranges::any_of(variables, [&](const std::string& variable) {
    if (!variable.starts_with(kIndexVariablePrefix)) {
      return false;
    }
    const Path path = variable.substr(kIndexVariablePrefix.size());
    const Path base = Path("/proc") / name / (path.is_absolute() ? "root" : "cwd");
    return is_lock_path(lock_paths, path.filename(), base / path.relative_path());
  });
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
bool try_kill_process(pid_t pid) {
  const FileDescriptor process(
      ::open(fmt::format("/proc/{}", pid).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return ::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0) == 0;
}

}  // namespace

bool is_index_lock(const Path& path) {
  const std::string name = path.filename();
  return name == "index.lock" || name.starts_with("next-index-");
}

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

void kill_lock_holders(std::span<const Path> lock_paths,
                       absl::FunctionRef<void(std::string_view)> warn) {
  const std::string lock_name = quote_text(lock_paths.front().native());
  for (const pid_t pid : list_lock_holders(lock_paths)) {
    if (is_ancestor(pid)) {
      throw Error(ErrorCode::conflict, "{} is held by the Git process that runs this command",
                  lock_name);
    }
    if (try_kill_process(pid)) {
      warn(fmt::format("killed Git process {}, which held {}", pid, lock_name));
    }
  }
  if (!poll_until([&] { return list_lock_holders(lock_paths).empty(); }, kExitTimeout,
                  kExitPollInterval)) {
    throw Error(ErrorCode::conflict, "{} is held by a Git process that cannot be killed",
                lock_name);
  }
}

}  // namespace weir::client
