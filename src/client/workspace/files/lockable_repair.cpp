#include "client/workspace/files/lockable_repair.h"

#include "client/workspace/files/lockable.h"
#include "platform/file_system.h"

namespace weir::client {
namespace {

Path get_stamp_path(const GitDirectory& directory) {
  return directory.git_dir / "weir-lockable-stamp";
}

}  // namespace

void repair_lockable_modes(LocalRepository& repository) {
  const FileTime stamp_time = try_get_file_status(get_stamp_path(repository.get_directory()))
                                  .value_or(FileStatus())
                                  .modification_time;
  const std::optional<FileStatus> index_status = try_get_entry_status(repository.get_index_path());
  if (!index_status || !index_status->is_regular_file() ||
      index_status->change_time <= stamp_time) {
    return;
  }
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  const WorkingDirectory tree(repository);
  const Attributes attributes = tree.get_checkin_attributes(index);
  const LockablePolicy policy(repository);
  for (const IndexRecord& record : index.records) {
    if (record.skips_worktree()) {
      continue;
    }
    const StatData stat = record.get_stat();
    const std::string_view path = record.get_path();
    // On Windows the ctime is the creation time, which NTFS carries over to a file that Git
    // creates under the name of one that it has just removed.
    const FileTime write_time = std::max(FileTime{stat.ctime_seconds, stat.ctime_nanoseconds},
                                         FileTime{stat.mtime_seconds, stat.mtime_nanoseconds});
    if (write_time < stamp_time || !policy.is_read_only(path, attributes.get_conversion(path))) {
      continue;
    }
    if (const auto status = tree.root.get_status_below(path); status && stat.matches(*status)) {
      try_set_read_only(tree.root, path, /*is_read_only=*/true);
    }
  }
}

void write_lockable_stamp(const GitDirectory& directory) {
  const Path path = get_stamp_path(directory);
  if (!try_touch_entry(path)) {
    try {
      write_file(path, "");
    } catch (const Error&) {
      return;  // The next repair looks at every file.
    }
  }
}

}  // namespace weir::client
