#include "client/location/mount_table.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/mount.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "platform/child_process.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

void visit_mounts(absl::FunctionRef<void(const mntent&)> visit) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"),
                                                    ::endmntent);
  mntent entry{};
  std::array<char, 4 * PATH_MAX> buffer{};
  while (table && ::getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    visit(entry);
  }
}

}  // namespace

std::vector<MountTableEntry> list_mounts() {
  std::vector<MountTableEntry> mounts;
  visit_mounts([&](const mntent& entry) {
    const bool is_working_tree = entry.mnt_type == fmt::format("fuse.{}", kTreeFileSystemType);
    if (is_working_tree || entry.mnt_type == fmt::format("fuse.{}", kControlFileSystemType)) {
      mounts.push_back({entry.mnt_dir, entry.mnt_fsname, is_working_tree});
    }
  });
  return mounts;
}

std::vector<Path> list_local_mount_points() {
  constexpr std::string_view kLocalTypes[] = {"bcachefs", "btrfs", "ext2", "ext3", "ext4",
                                              "f2fs",     "tmpfs", "xfs",  "zfs"};
  std::vector<Path> paths;
  std::vector<std::string> excluded_prefixes;
  visit_mounts([&](const mntent& entry) {
    const std::string_view type = entry.mnt_type;
    if (std::ranges::count(kLocalTypes, type) > 0) {
      if (::hasmntopt(&entry, MNTOPT_RW) != nullptr) {
        paths.emplace_back(entry.mnt_dir);
      }
    } else if (type != "autofs") {
      // For the root this is "//", which excludes nothing.
      excluded_prefixes.push_back(fmt::format("{}/", entry.mnt_dir));
    }
  });
  std::erase_if(paths, [&](const Path& path) {
    return path != "/" && std::ranges::any_of(excluded_prefixes, [&](const std::string& prefix) {
             return (path.string() + '/').starts_with(prefix);
           });
  });
  std::ranges::reverse(paths);
  return paths;
}

bool is_mount_live(const Path& path) {
  struct statfs status{};
  return ::statfs(path.c_str(), &status) == 0 && status.f_type == FUSE_SUPER_MAGIC;
}

bool is_mount_dead(const Path& path) {
  struct statfs status{};
  return ::statfs(path.c_str(), &status) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
}

void remove_mount(const Path& path, bool detaches_if_busy) {
  const auto is_mounted = [&] {
    return std::ranges::count(list_mounts(), path, &MountTableEntry::path) > 0;
  };
  if (!is_mounted() ||
      ::umount2(path.c_str(), UMOUNT_NOFOLLOW | (detaches_if_busy ? MNT_DETACH : 0)) == 0) {
    return;
  }
  if (errno == EPERM) {
    run_process({.arguments = {"fusermount3", detaches_if_busy ? "-quz" : "-qu", "--", path}});
  }
  if (is_mounted()) {
    throw Error(ErrorCode::conflict,
                "{} is in use; leave it and close its files, or run 'weir unmount --force'",
                quote_text(path.string()));
  }
}

void check_fuse_available() {
  if (!FileDescriptor(::open("/dev/fuse", O_RDWR | O_CLOEXEC)).is_open()) {
    throw Error(ErrorCode::invalid_input,
                "a virtual workspace needs FUSE, and /dev/fuse cannot be opened: {}\n"
                "Install the package fuse3 and let every user open the device (mode 0666). Give a "
                "container '--device /dev/fuse --cap-add SYS_ADMIN'. Or clone without --virtual.",
                std::generic_category().message(errno));
  }
}

}  // namespace weir::client
