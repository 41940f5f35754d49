#include "client/commands/submodules.h"

#include <algorithm>

#include "client/commands/submodule_reset.h"
#include "client/location/nested_mounts.h"
#include "client/store/paths.h"
#include "client/store/staged_file.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/directory.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kMarkerName[] = "weir-submodules-unflushed";
constexpr std::string_view kCheckedContent = "checked\n";

// What the marker says of the earlier updates.
enum class MarkerState : uint8_t {
  absent,     // All have reached the disk.
  unchecked,  // One was interrupted, or failed to write a file.
  checked,    // An unforced update has compared the files since, but only through the page cache.
};

MarkerState read_marker(const Path& path) {
  const std::optional<Bytes> content = read_file_if_exists(path);
  if (!content) {
    return MarkerState::absent;
  }
  return content == kCheckedContent ? MarkerState::checked : MarkerState::unchecked;
}

void write_marker(const Path& path, MarkerState state) {
  if (state == MarkerState::absent) {
    remove_file(path);
  } else {
    write_file_atomically(path, state == MarkerState::checked ? kCheckedContent : "");
  }
}

// Each `parent` is the path of a submodule from the root of the workspace, or empty for the root.
class SubmoduleUpdater {
 public:
  SubmoduleUpdater(const LocalRepository& repository, const SubmoduleUpdate& update,
                   MarkerState state, Progress& progress)
      : repository_(repository), update_(update), state_(state), progress_(progress) {}

  void update_all() const {
    // The configuration is durable before the downloads, which may take long.
    if (update_.initializes) {
      git_.run("", {"submodule", "--quiet", "init"});
      sync_config(directory_);
    }
    update_children("");
  }

  // Git neither lists nor removes the files in the directory of an unpopulated submodule. A fresh
  // clone does not populate one outside the profile.
  void clean_unpopulated_children(const Path& parent) const {
    if (update_.clean_mode == CleanMode::none) {
      return;
    }
    const NestedMounts mounts(directory_.work_tree);
    for (const Submodule& submodule : git_.list_children(parent)) {
      // A mount at the submodule's own path would be cleaned as that submodule.
      mounts.check_none_above((parent / submodule.path / ".git").native());
      const bool is_in_profile = is_checked_out(parent, submodule);
      if (!submodule.has_files || (submodule.is_populated && is_in_profile)) {
        continue;
      }
      std::filesystem::remove_all(git_.get_work_tree(parent / submodule.path) / ".git");
      remove_files_below_gitlink(
          parent.empty() ? directory_ : GitDirectory::open(git_.get_work_tree(parent)),
          update_.clean_mode, submodule.path);
      std::error_code not_empty;
      for (Path path = submodule.path; !is_in_profile && !path.empty(); path = path.parent_path()) {
        std::filesystem::remove(git_.get_work_tree(path), not_empty);
      }
    }
  }

 private:
  bool is_checked_out(const Path& parent, const Submodule& submodule) const {
    // Git refuses a pathspec that leads out of the working tree, and no gitlink has such a path.
    const bool is_outside =
        submodule.path.is_absolute() || std::ranges::count(submodule.path, "..") > 0;
    return !parent.empty() || is_outside || update_.cone.includes_file(submodule.path.native());
  }

  bool may_be_active(const Path& parent, const Submodule& submodule) const {
    return git_.may_be_active(parent, submodule, update_.initializes);
  }

  // After the move of a submodule, its old directory still uses the repository. Git would delete
  // that directory's index, or take its files for the present ones.
  void check_repository_unshared(const Path& parent, const Submodule& submodule) const {
    const Path git_dir = git_.find_git_directory(parent) / ("modules/" + submodule.name);
    const auto setting = exists(git_dir / "config")
                             ? Config::load_file(git_dir / "config").get_string("core.worktree")
                             : std::nullopt;
    const Path work_tree = git_.get_work_tree(parent / submodule.path);
    const Path other = (git_dir / setting.value_or("")).lexically_normal();
    std::error_code absent;
    if (setting && exists(other / ".git", absent) && !equivalent(other, work_tree, absent) &&
        equivalent(git_.find_git_directory(other), git_dir, absent)) {
      throw Error(ErrorCode::conflict,
                  "HEAD has moved, and so has submodule {}, whose repository is in use at {}. Save "
                  "your changes, delete that directory and the files of the submodule, then run "
                  "the command again",
                  quote_text((parent / submodule.path).native()), quote_text(other.native()));
    }
  }

  // `git checkout --force` would delete or overwrite the files of a mount that is in its way.
  void check_no_mount_inside(const Path& path) const {
    NestedMounts(directory_.work_tree).check_none_at_or_below(path.native());
  }

  // Git takes a file that an interrupted update has left empty or truncated for an edit, or for
  // unchanged. Neither can be told from the user's edit, so only the user may discard it.
  void check_files_intact(const Path& path) const {
    const std::vector<std::string> paths = list_changed_submodule_files(git_, path, progress_);
    if (!paths.empty()) {
      throw Error(ErrorCode::conflict,
                  "HEAD has moved, but an earlier update of the submodules was interrupted, and "
                  "may have damaged these files of {0}:{1}\nCopy your edits elsewhere, remove the "
                  "files, run 'git -C {0} reset --hard', then run the command again.",
                  quote_text(path.native()), format_list(paths));
    }
  }

  // Applies the rules for the workspace's own HEAD to that of a submodule which is to move.
  void check_head_may_move(const Path& parent, const Submodule& submodule) const {
    const Path path = parent / submodule.path;
    const auto operation = find_operation_in_progress({.git_dir = git_.find_git_directory(path)});
    // A commit that a checkout has reached was not made here, and may have no ref either.
    const Bytes log_entry =
        git_.try_run(path, {"log", "-g", "-1", "--no-show-signature", "--format=%gs"}).output;
    if (!operation && log_entry.starts_with("checkout:")) {
      return;
    }
    const auto resolve_revision = [this](const Path& repository, const std::string& revision) {
      const Bytes line = git_.try_run(repository, {"rev-parse", "-q", "--verify", revision}).output;
      return line.substr(0, line.find('\n'));
    };
    const std::string head = resolve_revision(path, "HEAD");
    const std::string target = resolve_revision(parent, ":0:" + submodule.path.native());
    if (head == target) {
      return;
    }
    if (operation) {
      throw Error(ErrorCode::conflict,
                  "HEAD has moved, but a git {} is in progress in submodule {}; finish or abort "
                  "it, then run the command again",
                  *operation, quote_text(path.native()));
    }
    if (!git_.try_run(path, {"rev-list", "-1", "--ignore-missing", head, "--not", "--glob=refs/*",
                             target})
             .output.empty()) {
      progress_.warn(
          fmt::format("no branch reaches the commit that submodule {0} was at; to keep it, run "
                      "'git -C {0} branch NAME {1}'",
                      quote_text(path.native()), head));
    }
  }

  // Returns whether Git is to update `submodule` by the safe checkout. Git populates a directory
  // from a repository that it has kept with `git checkout --force`.
  bool prepare_unforced_update(const Path& parent, const Submodule& submodule) const {
    const Bytes mode = git_.read_update_mode(parent, submodule);
    if (mode == "none\n") {
      return false;
    }
    check_repository_unshared(parent, submodule);
    if (submodule.has_files && !submodule.is_populated) {
      throw Error(ErrorCode::conflict,
                  "HEAD has moved, but submodule {} is not populated, and its directory has "
                  "untracked files; move them, then run the command again",
                  quote_text((parent / submodule.path).native()));
    }
    if (!submodule.is_populated || (!mode.empty() && mode != "checkout\n")) {
      return false;
    }
    check_head_may_move(parent, submodule);
    return true;
  }

  // Git clones every submodule before it checks out any. If it fails in between, its next update
  // skips each one whose HEAD is right, although that has no index and no file.
  void finish_unforced_update(const Path& path) const {
    if (!exists(git_.find_git_directory(path) / "index")) {
      git_.run(path, {"checkout", "--quiet", "--no-overwrite-ignore", "--no-recurse-submodules"});
    }
  }

  // It takes one level at a time, since a nested submodule may have the name of an outer one.
  void update_children(const Path& parent) const {
    clean_unpopulated_children(parent);
    std::vector<std::string> options;
    std::vector<std::string> pathspecs;
    for (const Submodule& submodule : git_.list_children(parent)) {
      const auto select_checkout = [&](std::string_view variable) {
        options.push_back(fmt::format("--config-env={}={}", submodule.get_key("update"), variable));
      };
      if (!submodule.is_populated && !is_checked_out(parent, submodule)) {
        pathspecs.push_back(":(exclude,literal)" + submodule.path.native());
      } else if (!update_.is_forced) {
        if (may_be_active(parent, submodule) && prepare_unforced_update(parent, submodule)) {
          select_checkout(kSafeCheckoutVariable);
        }
      } else if (submodule.has_files && may_be_active(parent, submodule)) {
        check_no_mount_inside(parent / submodule.path);
        if (!submodule.is_populated) {
          continue;
        }
        prepare_submodule_reset(git_, parent / submodule.path, update_.clean_mode,
                                /*trusts_index=*/state_ == MarkerState::absent);
        select_checkout(kPlainCheckoutVariable);
      }
    }
    if (update_.is_forced) {
      git_.run(parent, {"submodule", "--quiet", "sync"});
      sync_config(directory_);
    }
    run_update(parent, std::move(options), pathspecs);
    for (const Submodule& submodule : git_.list_children(parent)) {
      if (submodule.is_populated) {
        finish_update(parent, submodule);
      }
    }
  }

  void finish_update(const Path& parent, const Submodule& submodule) const {
    const Path path = parent / submodule.path;
    clean_submodule(git_, path, update_.clean_mode);
    if (!may_be_active(parent, submodule) ||
        (!update_.is_forced && git_.read_update_mode(parent, submodule) == "none\n")) {
      return;
    }
    if (update_.is_forced) {
      finish_submodule_reset(git_, path);
    } else {
      finish_unforced_update(path);
      if (state_ == MarkerState::unchecked) {
        check_files_intact(path);
      }
    }
    if (git_.has_modules_file(path)) {
      update_children(path);
    }
  }

  void run_update(const Path& parent, std::vector<std::string> arguments,
                  std::span<const std::string> pathspecs) const {
    arguments.insert(arguments.end(), {"submodule", "--quiet", "update"});
    if (update_.initializes) {
      arguments.emplace_back("--init");
      if (repository_.get_config().get_bool("clone.filterSubmodules") == true &&
          !repository_.get_filter().empty()) {
        arguments.push_back("--filter=" + repository_.get_filter());
      }
    }
    if (update_.is_forced) {
      arguments.emplace_back("--force");
    }
    arguments.emplace_back("--");
    arguments.insert(arguments.end(), pathspecs.begin(), pathspecs.end());
    git_.run(parent, std::move(arguments));
  }

  const LocalRepository& repository_;
  const GitDirectory& directory_ = repository_.get_directory();
  const SubmoduleUpdate& update_;
  const MarkerState state_;
  Progress& progress_;
  const SubmoduleGit git_{repository_, update_.is_forced};
};

}  // namespace

void update_submodules(const LocalRepository& repository, const SubmoduleUpdate& update,
                       Progress& progress) {
  const GitDirectory& directory = repository.get_directory();
  if (!exists(directory.work_tree / ".gitmodules")) {
    return;
  }
  const Path marker = directory.git_dir / kMarkerName;
  const MarkerState state = read_marker(marker);
  const SubmoduleUpdater updater(repository, update, state, progress);
  if (!update.initializes && repository.get_config().list("submodule.").empty()) {
    updater.clean_unpopulated_children("");
    return;
  }
  // They are open before the first write, so syncfs(2) reports every writeback error. A mount
  // stores its files in the Git directory.
  const Directory work_tree = Directory::open_root(directory.work_tree);
  const Directory git_directory = Directory::open_root(directory.git_dir);
  write_marker(marker, MarkerState::unchecked);
  const auto flush = [&] {
    work_tree.sync_file_system();
    git_directory.sync_file_system();
  };
  try {
    updater.update_all();
  } catch (const Error& error) {
    flush();
    if (error.get_code() != ErrorCode::io_failure) {
      write_marker(marker, state);
    }
    throw;
  }
  flush();
  const bool is_exact = state == MarkerState::absent || update.is_forced;
  write_marker(marker, is_exact ? MarkerState::absent : MarkerState::checked);
}

}  // namespace weir::client
