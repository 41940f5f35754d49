#include "client/virtual/output_migration.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <map>
#include <set>

#include "client/store/staged_file.h"
#include "client/virtual/output_directories.h"
#include "client/virtual/state/layout.h"
#include "client/virtual/state/record_file.h"
#include "client/workspace/files/clean.h"
#include "platform/child_process.h"
#include "platform/directory.h"
#include "platform/file_system.h"
#include "platform/linux/lease.h"
#include "platform/linux/system_call.h"
#include "util/text.h"

namespace weir::client {
namespace {

namespace fs = std::filesystem;

// The seconds and nanoseconds of the change time of everything at or below a directory.
using ChangeTimes = std::map<Path, std::pair<int64_t, int64_t>>;

ChangeTimes read_change_times(const Path& root) {
  ChangeTimes times;
  const auto add_path = [&](const Path& path) {
    struct stat status{};
    ::lstat(path.c_str(), &status);
    times[path] = {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  };
  add_path(root);
  std::ranges::for_each(fs::recursive_directory_iterator(root), add_path,
                        &fs::directory_entry::path);
  return times;
}

// Whether a process has a file below `root` open or mapped for writing: the kernel then grants no
// read lease.
bool has_writer(const Path& root) {
  return std::ranges::any_of(fs::recursive_directory_iterator(root), [](const auto& entry) {
    if (!is_regular_file(entry.symlink_status())) {
      return false;
    }
    const File file = File::open(entry.path(), OpenMode::read);
    return !try_lease_file(file, F_RDLCK) && errno == EAGAIN;
  });
}

void remove_read_only_tree(const Path& root) {
  make_directories_writable(root);
  fs::remove_all(root);
}

// Replaces `link` by a copy of `source`, durably. `copy` is an unused path beside `link`.
void replace_link_by_copy(const Path& link, const Path& source, const Path& copy) {
  const ProcessResult result = run_process(
      {.arguments = {"cp", "-RPT", "--preserve=mode,timestamps,links", "--", source, copy},
       .parent_death_signal = SIGKILL});
  if (result.exit.code != 0) {
    remove_read_only_tree(copy);
    throw Error(ErrorCode::io_failure,
                "cannot copy the outputs in {} to {}; make them readable, free disk space, or "
                "delete some of them",
                quote_text(source.string()), quote_text(link.string()));
  }
  // The mount keeps its files on the file system of `source`.
  check_system_call(::syncfs(open_with_flags(source, O_RDONLY | O_DIRECTORY).get_descriptor()));
  check_system_call(::renameat2(AT_FDCWD, copy.c_str(), AT_FDCWD, link.c_str(), RENAME_EXCHANGE));
  remove_file(copy);
  sync_directory(link.parent_path());
}

void migrate_directory(const Path& link, const Path& source) {
  const Path copy = link.parent_path() / ".weir-migrated-outputs";
  std::error_code error;
  if (Path(std::filesystem::read_symlink(link, error)) !=
          source.lexically_relative(link.parent_path()) ||
      !is_directory(std::filesystem::symlink_status(source))) {
    return;
  }
  remove_read_only_tree(copy);
  const ChangeTimes times = read_change_times(source);
  replace_link_by_copy(link, source, copy);
  // A running build may have written what the copy lacks, or may still do so.
  if (!has_writer(source) && read_change_times(source) == times) {
    remove_read_only_tree(source);
  }
}

// Removes the links back to the mount from `ancestor`.
void remove_mirror_links(const Path& ancestor) {
  for (const Path& path : list_directory(ancestor)) {
    std::error_code no_link;
    const Path target = std::filesystem::read_symlink(path, no_link);
    if (target.is_absolute() && target.filename() == path.filename()) {
      remove_file(path);
    }
  }
}

}  // namespace

void migrate_linked_outputs(const LocalRepository& repository, Progress& progress) {
  const GitDirectory& directory = repository.get_directory();
  const Path outputs = VirtualStatePaths(directory.git_dir).root / "outputs";
  if (!exists(outputs)) {
    return;
  }
  std::set<Path> ancestors = {outputs};
  for (const Path& path : list_output_directories(repository.get_config())) {
    migrate_directory(directory.work_tree / path, outputs / path);
    for (Path parent = path.parent_path(); !parent.empty(); parent = parent.parent_path()) {
      ancestors.insert(outputs / parent);
    }
  }
  // Parents come first, so no path leads through a link into the mount.
  std::ranges::for_each(ancestors, remove_mirror_links);
  for (auto ancestor = ancestors.rbegin(); ancestor != ancestors.rend(); ++ancestor) {
    ::rmdir(ancestor->c_str());
  }
  if (exists(outputs)) {
    progress.warn(fmt::format(
        "output directories are now in the mount; move what you need out of {}, and delete it",
        quote_text(outputs.string())));
  }
}

}  // namespace weir::client
