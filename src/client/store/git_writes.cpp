#include "client/store/git_writes.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "client/store/staged_file.h"
#include "util/error.h"
#include "util/threads.h"

namespace weir::client {
namespace {

// These threads mostly wait, and concurrent syncs share a journal commit.
constexpr size_t kMaxSyncThreadCount = 32;

bool is_before(const timespec& left, const timespec& right) {
  return std::pair(left.tv_sec, left.tv_nsec) < std::pair(right.tv_sec, right.tv_nsec);
}

// A stamp from the future means that the clock was set back.
timespec read_flush_time(const Path& stamp) {
  struct stat status{};
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  return ::stat(stamp.c_str(), &status) == 0 && is_before(status.st_mtim, now) ? status.st_mtim
                                                                               : timespec{};
}

// Adds `path` if it is a file or a directory that has changed since `time`, and returns whether.
bool add_if_changed(const Path& path, const timespec& time, std::vector<Path>& paths) {
  struct stat status{};
  const bool is_changed = ::lstat(path.c_str(), &status) == 0 &&
                          (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) &&
                          !is_before(status.st_ctim, time);
  if (is_changed) {
    paths.push_back(path);
  }
  return is_changed;
}

std::vector<Path> list_new_objects(const Path& objects_directory, const timespec& time) {
  std::vector<Path> paths;
  for (const Path& directory : list_directory(objects_directory)) {
    if (directory.filename().native().size() == 2 && add_if_changed(directory, time, paths)) {
      for (const Path& path : list_directory(directory)) {
        add_if_changed(path, time, paths);
      }
    }
  }
  return paths;
}

void add_changed_refs(const GitDirectory& directory, const timespec& time,
                      std::vector<Path>& paths) {
  for (const char* name : {"refs", "refs/heads", "refs/stash", "logs/refs", "logs/refs/stash"}) {
    add_if_changed(directory.common_dir / name, time, paths);
  }
  for (const char* name : {"HEAD", "logs/HEAD"}) {
    add_if_changed(directory.git_dir / name, time, paths);
  }
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory.common_dir / "refs/heads",
                                                           error);
       !error && entry != end(entry); entry.increment(error)) {
    add_if_changed(entry->path(), time, paths);
  }
}

void write_flush_time(const Path& stamp, const timespec& time) {
  try {
    StagedFile file(stamp.parent_path());
    ::futimens(file.get_file().get_descriptor(), std::array{time, time}.data());
    file.rename_to(stamp);
  } catch (const Error&) {
    return;  // The next call syncs the same files again.
  }
}

}  // namespace

void flush_git_writes(const GitDirectory& directory) {
  const Path stamp = directory.common_dir / "weir/git-writes-flushed";
  const timespec flush_time = read_flush_time(stamp);
  // No later change of a file gets an earlier time than this clock has.
  timespec start_time{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &start_time);
  std::vector<Path> paths = list_new_objects(directory.get_objects_directory(), flush_time);
  if (paths.empty()) {
    return;
  }
  paths.push_back(directory.get_objects_directory());
  add_changed_refs(directory, flush_time, paths);
  run_on_threads(paths.size(), std::min(paths.size(), kMaxSyncThreadCount), [&](size_t index) {
    if (const std::optional<File> file = File::open_if_exists(paths[index], O_RDONLY)) {
      file->sync();
    }
  });
  write_flush_time(stamp, start_time);
}

}  // namespace weir::client
