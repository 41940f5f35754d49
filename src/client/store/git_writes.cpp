#include "client/store/git_writes.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>

#include "client/store/checksum_list.h"
#include "client/store/staged_file.h"
#include "util/codec.h"
#include "util/error.h"
#include "util/threads.h"

namespace weir::client {
namespace {

// These threads mostly wait, and concurrent syncs share a journal commit.
constexpr size_t kMaxSyncThreadCount = 32;

constexpr std::string_view kHeader = "weir git writes 1\n";

// Compares files and directories with those of the last flush.
class FlushStamp {
 public:
  explicit FlushStamp(Path path) : path_(std::move(path)) {
    ::clock_gettime(CLOCK_REALTIME_COARSE, &start_time_);
  }

  // Adds `path` to the next stamp, and returns whether it exists and the last one lacks it.
  bool record_path(const Path& path) {
    struct stat status{};
    if (::lstat(path.c_str(), &status) != 0) {
      return false;
    }
    const timespec& time = status.st_ctim;
    const uint64_t checksum =
        compute_checksum(fmt::format("{} {} {}", status.st_ino, time.tv_sec, time.tv_nsec));
    // A further change in the present clock tick would keep the ctime.
    if (std::pair(time.tv_sec, time.tv_nsec) < std::pair(start_time_.tv_sec, start_time_.tv_nsec)) {
      Encoder(new_content_).write_fixed(checksum);
    }
    return !old_checksums_.contains(checksum);
  }

  void write_file() const {
    try {
      StagedFile file(path_.parent_path());
      file.get_file().write(new_content_);
      file.rename_to(path_);
    } catch (const Error&) {
      return;  // The next call syncs the same files again.
    }
  }

 private:
  const Path path_;
  timespec start_time_{};
  const absl::flat_hash_set<uint64_t> old_checksums_ = read_checksum_list(path_, kHeader);
  Bytes new_content_{kHeader};
};

bool is_loose_object_directory(const Path& path) {
  return path.filename().native().size() == 2;
}

// If false, every object is the server's, so no ref can hold local work.
bool has_local_objects(const Path& objects_directory) {
  const auto is_local_pack = [](const Path& path) {
    std::error_code error;
    return path.extension() == ".pack" && !exists(Path(path).replace_extension(".promisor"), error);
  };
  return std::ranges::any_of(list_directory(objects_directory), is_loose_object_directory) ||
         std::ranges::any_of(list_directory(objects_directory / "pack"), is_local_pack);
}

std::vector<Path> list_changed_objects(const Path& objects_directory, FlushStamp& stamp) {
  std::vector<Path> paths;
  for (const Path& directory : list_directory(objects_directory)) {
    if (is_loose_object_directory(directory) && stamp.record_path(directory)) {
      paths.push_back(directory);
      std::ranges::copy(list_directory(directory), std::back_inserter(paths));
    }
  }
  return paths;
}

// A fetch restores the remote-tracking refs.
void add_changed_refs(const Path& path, FlushStamp& stamp, std::vector<Path>& paths) {
  if (stamp.record_path(path)) {
    paths.push_back(path);
  }
  if (std::error_code error; is_directory(symlink_status(path, error))) {
    for (const Path& child : list_directory(path)) {
      if (child.filename() != "remotes" || path.filename() != "refs") {
        add_changed_refs(child, stamp, paths);
      }
    }
  }
}

void sync_path(const Path& path) {
  std::error_code error;
  const std::filesystem::file_status status = symlink_status(path, error);
  if (!is_regular_file(status) && !is_directory(status)) {
    return;
  }
  if (const std::optional<File> file = File::open_if_exists(path, O_RDONLY)) {
    file->sync();
  }
}

}  // namespace

void flush_git_writes(const GitDirectory& directory) {
  if (!has_local_objects(directory.get_objects_directory())) {
    return;
  }
  FlushStamp stamp(directory.get_weir_directory() / "git-writes-flushed");
  std::vector<Path> paths = list_changed_objects(directory.get_objects_directory(), stamp);
  if (!paths.empty()) {
    paths.insert(paths.end(), {directory.get_objects_directory(), directory.git_dir / "HEAD",
                               directory.git_dir / "logs/HEAD", directory.common_dir / "logs/refs",
                               directory.common_dir / "logs/refs/stash"});
  }
  add_changed_refs(directory.common_dir / "refs", stamp, paths);
  for (const Path& path :
       {directory.common_dir / "config", directory.git_dir / "config.worktree"}) {
    if (stamp.record_path(path)) {
      paths.push_back(path);
    }
  }
  if (paths.empty()) {
    return;
  }
  run_on_threads(paths.size(), std::min(paths.size(), kMaxSyncThreadCount),
                 [&](size_t index) { sync_path(paths[index]); });
  stamp.write_file();
}

}  // namespace weir::client
