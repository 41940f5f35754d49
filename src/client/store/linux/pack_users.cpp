// A lease is the file info/weir-leases/NAMESPACE-PID-START_TIME of the objects directory. It holds
// raw object ids, and means nothing after a reboot.

#include "client/store/pack_users.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/store/linux/git_workarounds.h"
#include "client/store/staged_file.h"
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

Path get_lease_directory(const ObjectStore& store) {
  return store.get_directory() / "info" / "weir-leases";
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

}  // namespace

void lease_objects_for_git(const ObjectStore& store, std::span<const git::ObjectId> ids) {
  const std::optional<pid_t> pid = find_lazy_fetch_requester();
  if (!pid) {
    return;
  }
  Bytes content;
  for (const git::ObjectId& id : ids) {
    content += id.get_bytes();
  }
  create_directories_durably(get_lease_directory(store));
  {
    const File lock = lock_directory(get_lease_directory(store), LockMode::shared);
    write_file(get_lease_directory(store) / get_lease_name(std::to_string(*pid)), content);
  }
  store.refresh();
}

LeasedObjects::LeasedObjects(const ObjectStore& store) {
  try {
    create_directories_durably(get_lease_directory(store));
  } catch (const Error&) {
    if (!exists(get_lease_directory(store))) {
      return;  // As on a full disk, where no lease can be granted either.
    }
  }
  lock_ = lock_directory(get_lease_directory(store), LockMode::exclusive);
  const size_t hash_size = git::get_hash_size(store.get_algorithm());
  for (const Path& path : list_directory(get_lease_directory(store))) {
    if (!is_lease_live(path)) {
      remove_file(path);
      continue;
    }
    const Bytes content = read_file(path);
    for (size_t offset = 0; offset + hash_size <= content.size(); offset += hash_size) {
      ids_.emplace_back(store.get_algorithm(), &content[offset]);
    }
  }
}

bool LeasedObjects::is_pack_leased(const Pack& pack) const {
  return std::ranges::any_of(ids_, [&](const git::ObjectId& id) {
    return pack.get_index().find_position(id).has_value();
  });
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
