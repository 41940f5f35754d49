#include "client/commands/clone.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "client/auth/http_settings.h"
#include "client/commands/fetch.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/history/tracking.h"
#include "client/workspace/workspace_lock.h"
#include "git/filter.h"
#include "util/text.h"

namespace weir::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagingName = ".weir-clone";
// In the Git directory until the clone is complete. It holds the URL.
constexpr std::string_view kUnfinishedMarker = "weir-unfinished-clone";

void remove_entries(const Path& directory) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    fs::remove_all(entry.path(), ignored);
  }
}

// An empty directory that no other clone uses. Unless it was renamed, the destructor removes it.
class StagingDirectory {
 public:
  explicit StagingDirectory(Path path) : path_(std::move(path)), lock_(create_and_lock(path_)) {
    remove_entries(path_);
  }
  StagingDirectory(StagingDirectory&&) = delete;
  ~StagingDirectory() {
    std::error_code ignored;
    if (!is_renamed_) {
      fs::remove_all(path_, ignored);
    }
  }

  const Path& get_path() const { return path_; }

  void rename_to(const Path& destination) {
    rename_file(path_, destination);
    is_renamed_ = true;
    sync_directory(destination.parent_path());
  }

 private:
  static File create_and_lock(const Path& path) {
    create_directories_durably(path);
    File lock = File::open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
    if (!lock.try_lock()) {
      throw Error(ErrorCode::conflict, "another clone is using {}", quote_text(path.native()));
    }
    return lock;
  }

  const Path path_;
  const File lock_;
  bool is_renamed_ = false;
};

bool is_unused_directory(const Path& path) {
  return fs::is_directory(path) &&
         std::all_of(fs::directory_iterator(path), {}, [](const fs::directory_entry& entry) {
           return entry.path().filename() == kStagingName;
         });
}

class Clone {
 public:
  Clone(const CloneOptions& options, Progress& progress)
      : options_(options), progress_(progress), filter_(options.filter) {
    if (!filter_.empty() &&
        !git::ObjectFilter::parse(filter_).keeps_type(git::ObjectType::commit)) {
      throw Error(ErrorCode::invalid_input, "filter {} leaves out commits, which a workspace needs",
                  quote_text(filter_));
    }
    Remote remote(options.url, {.http = load_http_settings(options.url, Config::load_global())});
    listing_time_ = get_unix_time();
    listing_ =
        remote.list_refs({.prefixes = {std::string(kBranchPrefix), std::string(kTagPrefix)}});
    result_.statistics = remote.get_statistics();
    choose_target();
  }

  void create_repository(const Path& work_tree) const {
    const GitDirectory directory =
        GitDirectory::create(work_tree, listing_.algorithm, branch_.value_or(listing_.head_target));
    const auto get_key = [](std::string_view name) {
      return fmt::format("remote.{}.{}", kDefaultRemoteName, name);
    };
    std::vector<ConfigChange> settings = {
        {get_key("url"), {options_.url}},
        {get_key("fetch"), {fmt::format("+refs/heads/*:refs/remotes/{}/*", kDefaultRemoteName)}},
        {get_key("promisor"), {"true"}},
    };
    if (!filter_.empty()) {
      settings.push_back({get_key("partialclonefilter"), {filter_}});
    }
    update_config(directory, settings);
    write_file_atomically(directory.git_dir / kUnfinishedMarker, options_.url);
  }

  // Fetches into the repository at `work_tree` and checks out. It may be repeated after a crash.
  void populate(const Path& work_tree) {
    Workspace workspace(GitDirectory::open(work_tree), progress_);
    const WorkspaceLock lock(workspace);
    fetch_listed_refs(workspace, {.commit = options_.revision ? target_ : std::nullopt}, listing_,
                      listing_time_);
    if (listing_.find(listing_.head_target) != nullptr) {
      workspace.get_refs().set_symbolic(
          fmt::format("refs/remotes/{}/HEAD", kDefaultRemoteName),
          *find_tracking_ref(read_refspecs(workspace), listing_.head_target), "weir clone");
    }
    if (branch_) {
      set_upstream(workspace, *branch_);
    }
    if (target_ && !workspace.read_head().commit) {
      result_.checkout = check_out(workspace, {{branch_, peel_to_commit(workspace, *target_)}},
                                   options_.selection);
    } else {
      result_.checkout.new_head = workspace.read_head();
    }
    const RemoteStatistics statistics = workspace.get_remote_statistics();
    result_.statistics.request_count += statistics.request_count;
    result_.statistics.retry_count += statistics.retry_count;
    result_.statistics.sent_bytes += statistics.sent_bytes;
    result_.statistics.received_bytes += statistics.received_bytes;
  }

  const CloneResult& get_result() const { return result_; }

 private:
  void choose_target() {
    if (options_.revision) {
      target_ = git::ObjectId::parse_hex(listing_.algorithm, *options_.revision);
      return;
    }
    const std::string name = options_.branch.value_or("");
    branch_ = options_.branch ? std::string(kBranchPrefix) + name : listing_.head_target;
    const wire::Ref* ref = listing_.find(*branch_);
    if (ref == nullptr && options_.branch) {
      branch_.reset();
      ref = listing_.find(std::string(kTagPrefix) + name);
    }
    if (ref != nullptr) {
      target_ = ref->id;
    } else if (options_.branch || options_.selection != Selection()) {
      throw Error(ErrorCode::not_found, "the remote has no branch or tag {}",
                  quote_text(branch_.value_or(name)));
    } else {
      progress_.warn(fmt::format("nothing is checked out, because the remote has no {} yet",
                                 quote_text(*branch_)));
    }
  }

  const CloneOptions& options_;
  Progress& progress_;
  const std::string filter_;
  wire::RefList listing_;
  int64_t listing_time_ = 0;
  std::optional<std::string> branch_;    // Unset if HEAD is to be detached.
  std::optional<git::ObjectId> target_;  // Unset if the branch is unborn.
  CloneResult result_;
};

void clone_beside(Clone& clone, const Path& destination) {
  const std::string name = encode_hex(compute_sha256(destination.filename().native()).substr(0, 8));
  StagingDirectory staging(destination.parent_path() / fmt::format("{}-{}", kStagingName, name));
  clone.create_repository(staging.get_path());
  clone.populate(staging.get_path());
  staging.rename_to(destination);
}

void clone_inside(Clone& clone, const Path& destination) {
  {
    const StagingDirectory staging(destination / kStagingName);
    clone.create_repository(staging.get_path());
    rename_file(staging.get_path() / ".git", destination / ".git");
  }
  absl::Cleanup restore_empty_directory = [&] { remove_entries(destination); };
  sync_directory(destination);
  clone.populate(destination);
  std::move(restore_empty_directory).Cancel();
}

}  // namespace

CloneResult clone(const CloneOptions& options, Progress& progress) {
  Path destination = fs::weakly_canonical(fs::absolute(options.destination));
  if (!destination.has_filename()) {
    destination = destination.parent_path();
  }
  const Path marker = destination / ".git" / kUnfinishedMarker;
  const bool is_unfinished = read_file_if_exists(marker) == options.url;
  const bool exists = fs::exists(fs::symlink_status(destination));
  if (exists && !is_unfinished && !is_unused_directory(destination)) {
    throw Error(ErrorCode::conflict, "{} already exists and is not an empty directory",
                quote_text(options.destination.native()));
  }
  Clone clone(options, progress);
  if (is_unfinished) {
    std::error_code absent;
    fs::remove(destination / kStagingName, absent);
    clone.populate(destination);
  } else if (exists) {
    clone_inside(clone, destination);
  } else {
    clone_beside(clone, destination);
  }
  fs::remove(marker);
  return clone.get_result();
}

}  // namespace weir::client
