// The name of a lease is NAMESPACE-PID-START_TIME. It means nothing after a reboot.

#include "client/store/pack_users.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/store/linux/git_workarounds.h"
#include "platform/file_system.h"
#include "platform/linux/process_info.h"
#include "util/text.h"

namespace weir::client {
namespace {

// For a process in another PID namespace, whose end cannot be seen.
constexpr std::chrono::hours kForeignLeaseDuration{1};
constexpr size_t kStartTimeField = 19;

std::string get_namespace_prefix() {
  struct stat status{};
  ::stat("/proc/self/ns/pid", &status);
  return fmt::format("{}-", status.st_ino);
}

std::string get_lease_name(std::string_view pid) {
  return fmt::format("{}{}-{}", get_namespace_prefix(), pid,
                     read_process_status_field(pid, kStartTimeField));
}

}  // namespace

std::optional<std::string> find_new_lease_name() {
  const std::optional<pid_t> pid = find_lazy_fetch_requester();
  return pid ? std::optional(get_lease_name(std::to_string(*pid))) : std::nullopt;
}

bool is_lease_live(const Path& path) {
  const std::string name = path.filename();
  const std::string prefix = get_namespace_prefix();
  if (!name.starts_with(prefix)) {
    std::error_code removed;
    return std::chrono::file_clock::now() - last_write_time(path, removed) < kForeignLeaseDuration;
  }
  return name == get_lease_name(name.substr(prefix.size(), name.rfind('-') - prefix.size()));
}

bool is_pack_mapped_by_git(const Pack& pack) {
  // Workspaces on one machine have packs with equal names, so the whole path counts.
  const std::string stem = weakly_canonical(pack.get_path()).replace_extension();
  return std::ranges::any_of(list_directory("/proc"), [&](const Path& path) {
    const std::string name = path.filename();
    const std::optional<uint64_t> pid = parse_unsigned(name);
    return pid && is_git_process(static_cast<pid_t>(*pid)) &&
           read_process_file(name, "maps").find(stem) != Bytes::npos;
  });
}

}  // namespace weir::client
