#include "client/store/git_writes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "client/store/checksum_list.h"
#include "client/store/staged_file.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/threads.h"
#include "util/codec.h"
#include "util/error.h"

namespace weir::client {
namespace {

// These threads mostly wait, and concurrent syncs share a journal commit.
constexpr size_t kMaxSyncThreadCount = 32;

constexpr std::string_view kHeader = "weir git writes 1\n";

// Files and directories of a Git directory. Others are derived, or belong to Weir or another tool.
constexpr std::array kStatePaths = {"HEAD",
                                    "refs",
                                    "packed-refs",
                                    "reftable",
                                    "shallow",
                                    "config",
                                    "config.worktree",
                                    "commondir",
                                    "gitdir",
                                    "info/sparse-checkout",
                                    "MERGE_HEAD",
                                    "MERGE_MSG",
                                    "MERGE_AUTOSTASH",
                                    "CHERRY_PICK_HEAD",
                                    "REVERT_HEAD",
                                    "rebase-merge",
                                    "rebase-apply",
                                    "sequencer"};
constexpr std::array kLocalWorkPaths = {"index", "logs/HEAD", "logs/refs/heads", "logs/refs/stash"};

// Compares files and directories with those of the last flush.
class FlushStamp {
 public:
  explicit FlushStamp(Path path) : path_(std::move(path)) {}

  // Adds `path` to the next stamp, and returns whether it exists and the last one lacks it.
  // With a `portable_name`, a copy that keeps the mtime counts as the same file.
  bool record_path(const Path& path, const std::optional<Path>& portable_name) {
    const std::optional<FileStatus> status = try_get_entry_status(path);
    if (!status) {
      return false;
    }
    const FileTime time = status->change_time;
    const uint64_t checksum = compute_checksum(
        portable_name
            ? fmt::format("{} {} {}", portable_name->string(), status->modification_time.seconds,
                          status->modification_time.nanoseconds)
            : fmt::format("{} {} {}", status->id.inode, time.seconds, time.nanoseconds));
    // A further change in the present clock tick would keep the ctime.
    if (time < start_time_) {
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
  const FileTime start_time_ = get_current_file_time();
  const absl::flat_hash_set<uint64_t> old_checksums_ = read_checksum_list(path_, kHeader);
  Bytes new_content_{kHeader};
};

bool is_real_directory(const Path& path) {
  return try_get_entry_type(path) == FileType::directory;
}

bool is_loose_object_directory(const Path& path) {
  return path.filename().string().size() == 2;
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

// Lists the files and directories that have changed since the last flush.
class ChangedPathFinder {
 public:
  ChangedPathFinder(FlushStamp& stamp, const Path& common_dir)
      : stamp_(stamp), common_dir_(common_dir) {}

  // Includes its worktrees and submodules.
  void add_repository(const Path& common_dir) {
    const bool has_local_work = has_local_objects(common_dir / "objects");
    if (has_local_work) {
      add_loose_objects(common_dir / "objects");
      add_path(common_dir / "lfs");
      add_tree(common_dir / "lfs/objects");
    }
    add_git_directory(common_dir, has_local_work);
    add_path(common_dir / "worktrees");
    for (const Path& git_dir : list_directory(common_dir / "worktrees")) {
      add_git_directory(git_dir, has_local_work);
    }
  }

  const std::vector<Path>& get_paths() const { return paths_; }

 private:
  bool add_path(const Path& path) {
    const bool has_changed = stamp_.record_path(
        path, is_portable_ ? std::optional(path.lexically_relative(common_dir_)) : std::nullopt);
    if (has_changed) {
      paths_.push_back(path);
    }
    return has_changed;
  }

  void add_tree(const Path& path) {
    add_path(path);
    if (is_real_directory(path)) {
      for (const Path& child : list_directory(path)) {
        add_tree(child);
      }
    }
  }

  void add_loose_objects(const Path& objects_directory) {
    add_path(objects_directory);
    add_path(objects_directory / "pack");
    for (const Path& directory : list_directory(objects_directory)) {
      if (is_loose_object_directory(directory) && add_path(directory)) {
        std::ranges::copy(list_directory(directory), std::back_inserter(paths_));
      }
    }
  }

  // Without local work, an index and the reflogs name only what the server has.
  void add_git_directory(const Path& git_dir, bool has_local_work) {
    const size_t old_count = paths_.size();
    for (const char* name : kStatePaths) {
      add_tree(git_dir / name);
    }
    if (has_local_work) {
      for (const char* name : kLocalWorkPaths) {
        add_tree(git_dir / name);
      }
      add_path(git_dir / "logs");
      add_path(git_dir / "logs/refs");
      // The base of a split index.
      for (const Path& path : list_directory(git_dir)) {
        if (path.filename().string().starts_with("sharedindex.")) {
          add_path(path);
        }
      }
    }
    add_submodules(git_dir / "modules");
    if (paths_.size() > old_count) {
      paths_.push_back(git_dir);
    }
  }

  // The name of a submodule may have slashes.
  void add_submodules(const Path& path) {
    if (!is_real_directory(path)) {
      return;
    }
    if (std::error_code error; is_regular_file(path / "HEAD", error)) {
      add_repository(path);
      return;
    }
    add_path(path);
    for (const Path& child : list_directory(path)) {
      add_submodules(child);
    }
  }

  FlushStamp& stamp_;
  const Path& common_dir_;
  // A copy of a workspace without local objects, as from an agent's template, needs no flush.
  const bool is_portable_ = !has_local_objects(common_dir_ / "objects");
  std::vector<Path> paths_;
};

void sync_path(const Path& path) {
  const FileType type = try_get_entry_type(path);
  if (type == FileType::regular || type == FileType::directory) {
    sync_entry_if_exists(path);
  }
}

}  // namespace

void flush_git_writes(const GitDirectory& directory) {
  FlushStamp stamp(directory.get_weir_directory() / "git-writes-flushed");
  ChangedPathFinder finder(stamp, directory.common_dir);
  finder.add_repository(directory.common_dir);
  const std::vector<Path>& paths = finder.get_paths();
  if (paths.empty()) {
    return;
  }
  run_on_threads(paths.size(), std::min(paths.size(), kMaxSyncThreadCount),
                 [&](size_t index) { sync_path(paths[index]); });
  stamp.write_file();
}

}  // namespace weir::client
