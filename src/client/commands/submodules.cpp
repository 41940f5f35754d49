#include "client/commands/submodules.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/fetch/object_fetcher.h"
#include "client/store/staged_file.h"
#include "client/workspace/checkout/dirty_records.h"
#include "client/workspace/files/directory.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kMarkerName[] = "weir-submodules-unflushed";
// A value of submodule.NAME.update. Git's own `checkout` overwrites ignored files.
constexpr char kSafeCheckout[] =
    "!git checkout --quiet --no-overwrite-ignore --no-recurse-submodules";

// A submodule whose directory is not empty.
struct Submodule {
  std::string section;  // "submodule.NAME"
  Path path;            // From the root of its parent.
  bool is_populated;    // The directory has a .git.
};

// Runs `action` on the repository and the index of a submodule. Returns false if they have a format
// that only Git reads.
bool try_with_index(const Path& work_tree,
                    absl::FunctionRef<void(LocalRepository&, EncodedIndex&)> action) {
  try {
    LocalRepository repository(GitDirectory::open(work_tree));
    auto index = EncodedIndex::read(repository.get_directory().git_dir / "index",
                                    repository.get_algorithm());
    action(repository, index);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::invalid_input) {
      throw;
    }
    return false;
  }
}

// Each `parent` is the path of a submodule from the root of the workspace, or empty for the root.
class SubmoduleUpdater {
 public:
  SubmoduleUpdater(const LocalRepository& repository, const SubmoduleUpdate& update)
      : repository_(repository), update_(update) {}

  // `trusts_indexes` is false if an earlier update may not have reached the disk.
  void update_all(bool trusts_indexes) const {
    // The configuration is durable before the downloads, which may take long.
    if (update_.initializes) {
      run_checked_git("", {"submodule", "--quiet", "init"});
      sync_config(directory_);
    }
    update_children("", trusts_indexes);
  }

  // Git neither lists nor removes the files in the directory of an unpopulated submodule.
  void clean_unpopulated_children(const Path& parent) const {
    if (update_.clean_mode == CleanMode::none) {
      return;
    }
    for (const Submodule& submodule : list_children(parent)) {
      if (!submodule.is_populated) {
        remove_files_below_gitlink(
            parent.empty() ? directory_ : GitDirectory::open(directory_.work_tree / parent),
            update_.clean_mode, submodule.path);
      }
    }
  }

 private:
  // Runs Git in the submodule at `path`, or in the workspace if that is empty.
  GitResult try_run_git_in(const Path& path, std::vector<std::string> arguments) const {
    if (!path.empty()) {
      arguments.insert(arguments.begin(), {"-C", path, "--git-dir=.git", "--work-tree=."});
    }
    if (update_.is_forced) {
      arguments.insert(arguments.begin(), {"-c", "core.hooksPath=/dev/null"});
    }
    return try_run_git_with_token(
        repository_, {.arguments = std::move(arguments),
                      .added_environment = {fmt::format("WEIR_SAFE_CHECKOUT={}", kSafeCheckout),
                                            "WEIR_PLAIN_CHECKOUT=checkout"}});
  }

  Bytes run_checked_git(const Path& path, std::vector<std::string> arguments) const {
    GitResult result = try_run_git_in(path, std::move(arguments));
    if (result.exit_code != 0) {
      throw Error(ErrorCode::conflict, "HEAD has moved, but Git cannot update the submodules: {}",
                  result.describe_errors());
    }
    return std::move(result.output);
  }

  // `git submodule foreach` would fail on a gitlink that .gitmodules lacks.
  std::vector<Submodule> list_children(const Path& parent) const {
    if (!has_modules_file(parent)) {
      return {};
    }
    constexpr std::string_view kPathSuffix = ".path";
    const Path root = directory_.work_tree / parent;
    std::vector<Submodule> submodules;
    for (const auto& [key, value] : Config::load_file(root / ".gitmodules").list("submodule.")) {
      if (key.ends_with(kPathSuffix) && is_nonempty_submodule(parent, value)) {
        submodules.push_back(
            {key.substr(0, key.size() - kPathSuffix.size()), value, exists(root / value / ".git")});
      }
    }
    return submodules;
  }

  bool has_modules_file(const Path& parent) const {
    return is_regular_file(symlink_status(directory_.work_tree / parent / ".gitmodules"));
  }

  // `path` comes from a commit, so it may lead out of the working tree.
  bool is_nonempty_submodule(const Path& parent, const Path& path) const {
    const Path root = canonical(directory_.work_tree) / parent / path;
    std::error_code error;
    return path.is_relative() && path.has_filename() && is_directory(root, error) &&
           !is_empty(root) && canonical(root) == root &&
           try_run_git_in(parent, {"--literal-pathspecs", "ls-tree", "HEAD", "--", path})
               .output.starts_with("160000");
  }

  // It takes every value of submodule.active to match.
  bool may_be_active(const Path& parent, const Submodule& submodule) const {
    const auto has_key = [&](const std::string& key) {
      return try_run_git_in(parent, {"config", key}).exit_code == 0;
    };
    const Bytes value =
        try_run_git_in(parent, {"config", "--bool", submodule.section + ".active"}).output;
    return value.empty() ? update_.initializes || has_key("submodule.active") ||
                               has_key(submodule.section + ".url")
                         : value == "true\n";
  }

  Bytes read_update_mode(const Path& parent, const Submodule& submodule) const {
    const std::string key = submodule.section + ".update";
    const Bytes mode = try_run_git_in(parent, {"config", key}).output;
    return mode.empty() ? try_run_git_in(parent, {"config", "--file=.gitmodules", key}).output
                        : mode;
  }

  // Returns the option with which Git updates `submodule`, if it needs one. Git populates a
  // directory from a repository that it has kept with `git checkout --force`.
  std::optional<std::string> prepare_unforced_update(const Path& parent,
                                                     const Submodule& submodule) const {
    const Bytes mode = read_update_mode(parent, submodule);
    if (!submodule.is_populated && mode != "none\n") {
      throw Error(ErrorCode::conflict,
                  "HEAD has moved, but submodule {} is not populated, and its directory has "
                  "untracked files; move them, then run the command again",
                  quote_text((parent / submodule.path).native()));
    }
    if (!mode.empty() && mode != "checkout\n") {
      return std::nullopt;
    }
    return fmt::format("--config-env={}.update=WEIR_SAFE_CHECKOUT", submodule.section);
  }

  // It takes one level at a time, since a nested submodule may have the name of an outer one.
  void update_children(const Path& parent, bool trusts_indexes) const {
    clean_unpopulated_children(parent);
    std::vector<std::string> arguments;
    for (const Submodule& submodule : list_children(parent)) {
      if (!may_be_active(parent, submodule)) {
        continue;
      }
      if (!update_.is_forced) {
        if (const auto option = prepare_unforced_update(parent, submodule)) {
          arguments.push_back(*option);
        }
      } else if (submodule.is_populated) {
        prepare_forced_checkout(parent / submodule.path, trusts_indexes);
        arguments.push_back(
            fmt::format("--config-env={}.update=WEIR_PLAIN_CHECKOUT", submodule.section));
      }
    }
    if (update_.is_forced) {
      run_checked_git(parent, {"submodule", "--quiet", "sync"});
      sync_config(directory_);
    }
    run_update(parent, std::move(arguments));
    for (const Submodule& submodule : list_children(parent)) {
      const Path path = parent / submodule.path;
      if (submodule.is_populated) {
        clean_submodule(path);
        if (has_modules_file(path) && may_be_active(parent, submodule) &&
            (update_.is_forced || read_update_mode(parent, submodule) != "none\n")) {
          update_children(path, trusts_indexes);
        }
      }
    }
  }

  void run_update(const Path& parent, std::vector<std::string> arguments) const {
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
    run_checked_git(parent, std::move(arguments));
  }

  // `git checkout --force` fails on a damaged index, and skips entries with the skip-worktree bit.
  bool is_index_usable(const Path& path) const {
    const GitResult listing = try_run_git_in(path, {"ls-files", "-t", "-z"});
    const std::vector<absl::string_view> lines = absl::StrSplit(listing.output, '\0');
    const auto is_skipped = [](absl::string_view line) { return line.substr(0, 1) == "S"; };
    return listing.exit_code == 0 &&
           (std::ranges::none_of(lines, is_skipped) ||
            try_run_git_in(path, {"config", "--bool", "core.sparseCheckout"}).output == "true\n");
  }

  void prepare_forced_checkout(const Path& path, bool trusts_index) const {
    // Without stat data, the checkout writes every file. It also reports what makes this fail.
    if (!trusts_index || !is_index_usable(path)) {
      try_run_git_in(path, {"read-tree", "HEAD"});
    }
    try_with_index(directory_.work_tree / path, [](LocalRepository& submodule,
                                                   EncodedIndex& index) {
      reset_tracked_permissions(WorkingDirectory(submodule, /*is_forced_checkout=*/true), index);
    });
    if (update_.clean_mode != CleanMode::none) {
      const char* flags = update_.clean_mode == CleanMode::ignored_too ? "-fqx" : "-fq";
      run_checked_git(path, {"clean", flags, "--", ":(glob)**/.gitattributes"});
    }
  }

  void clean_submodule(const Path& path) const {
    const auto remove_files = [&](LocalRepository& submodule, EncodedIndex& index) {
      remove_untracked_files(submodule.get_directory(), update_.clean_mode, {}, index);
    };
    if (update_.clean_mode != CleanMode::none &&
        !try_with_index(directory_.work_tree / path, remove_files)) {
      const char* flags = update_.clean_mode == CleanMode::ignored_too ? "-ffdqx" : "-ffdq";
      run_checked_git(path, {"clean", flags});
    }
  }

  const LocalRepository& repository_;
  const GitDirectory& directory_ = repository_.get_directory();
  const SubmoduleUpdate& update_;
};

}  // namespace

void update_submodules(const LocalRepository& repository, const SubmoduleUpdate& update) {
  const GitDirectory& directory = repository.get_directory();
  if (!exists(directory.work_tree / ".gitmodules")) {
    return;
  }
  const SubmoduleUpdater updater(repository, update);
  if (!update.initializes && repository.get_config().list("submodule.").empty()) {
    updater.clean_unpopulated_children("");
    return;
  }
  const Path marker = directory.git_dir / kMarkerName;
  const bool was_interrupted = exists(marker);
  // They are open before the first write, so syncfs(2) reports every writeback error. A mount
  // stores its files in the Git directory.
  const Directory work_tree = Directory::open_root(directory.work_tree);
  const Directory git_directory = Directory::open_root(directory.git_dir);
  write_file(marker, "");
  sync_directory(directory.git_dir);
  const auto flush = [&] {
    work_tree.sync_file_system();
    git_directory.sync_file_system();
  };
  try {
    updater.update_all(/*trusts_indexes=*/!was_interrupted);
  } catch (const Error&) {
    flush();
    if (!was_interrupted) {
      remove_file(marker);
    }
    throw;
  }
  flush();
  if (!was_interrupted || update.is_forced) {
    remove_file(marker);
  }
}

}  // namespace weir::client
