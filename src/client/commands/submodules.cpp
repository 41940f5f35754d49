#include "client/commands/submodules.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/fetch/object_fetcher.h"
#include "client/store/staged_file.h"
#include "client/workspace/files/directory.h"

namespace weir::client {
namespace {

constexpr char kMarkerName[] = "weir-submodules-unflushed";
// A value of submodule.NAME.update. Git's own `checkout` overwrites ignored files.
constexpr char kSafeCheckout[] = "!git checkout --quiet --no-overwrite-ignore";

struct Submodule {
  std::string section;  // "submodule.NAME"
  Path path;            // From the root of the workspace.
};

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
    if (update_.is_forced) {
      prepare_forced_checkouts("", trusts_indexes);
      run_checked_git("", {"submodule", "--quiet", "sync", "--recursive"});
      sync_config(directory_);
    } else {
      update_populated_submodules("");
    }
    std::vector<std::string> arguments = {"submodule", "--quiet", "update", "--recursive"};
    if (update_.initializes) {
      arguments.emplace_back("--init");
      if (repository_.get_config().get_bool("clone.filterSubmodules") == true &&
          !repository_.get_filter().empty()) {
        arguments.push_back("--filter=" + repository_.get_filter());
      }
    }
    if (update_.is_forced) {
      arguments.insert(arguments.end(), {"--force", "--checkout"});
    }
    run_checked_git("", std::move(arguments));
    if (update_.clean_mode != CleanMode::none) {
      const char* flags = update_.clean_mode == CleanMode::ignored_too ? "-ffdqx" : "-ffdq";
      run_checked_git("",
                      {"submodule", "--quiet", "foreach", "--recursive", "git", "clean", flags});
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
                      .added_environment = {fmt::format("WEIR_SAFE_CHECKOUT={}", kSafeCheckout)}});
  }

  Bytes run_checked_git(const Path& path, std::vector<std::string> arguments) const {
    GitResult result = try_run_git_in(path, std::move(arguments));
    if (result.exit_code != 0) {
      throw Error(ErrorCode::conflict, "HEAD has moved, but Git cannot update the submodules: {}",
                  result.describe_errors());
    }
    return std::move(result.output);
  }

  // The direct submodules of `parent` that have a repository. `git submodule foreach` would fail
  // on a gitlink that .gitmodules lacks.
  std::vector<Submodule> list_populated_submodules(const Path& parent) const {
    const Path file = directory_.work_tree / parent / ".gitmodules";
    if (!is_regular_file(symlink_status(file))) {
      return {};
    }
    constexpr std::string_view kPathSuffix = ".path";
    std::vector<Submodule> submodules;
    for (const auto& [key, value] : Config::load_file(file).list("submodule.")) {
      if (key.ends_with(kPathSuffix) && is_populated_submodule(parent, value)) {
        const std::string section = key.substr(0, key.size() - kPathSuffix.size());
        if (try_run_git_in(parent, {"config", "--bool", section + ".active"}).output != "false\n") {
          submodules.push_back({section, parent / value});
        }
      }
    }
    return submodules;
  }

  // `path` comes from a commit, so it may lead out of the working tree.
  bool is_populated_submodule(const Path& parent, const Path& path) const {
    const Path root = canonical(directory_.work_tree) / parent / path;
    std::error_code error;
    return path.is_relative() && exists(root / ".git", error) && canonical(root) == root &&
           try_run_git_in(parent, {"ls-tree", "HEAD", "--", path}).output.starts_with("160000");
  }

  // It takes one level at a time, since a nested submodule may have the name of an outer one.
  void update_populated_submodules(const Path& parent) const {
    std::vector<std::string> arguments;
    std::vector<Path> updated_paths;
    for (const auto& [section, path] : list_populated_submodules(parent)) {
      const std::string key = section + ".update";
      Bytes mode = try_run_git_in(parent, {"config", key}).output;
      if (mode.empty()) {
        mode = try_run_git_in(parent, {"config", "--file=.gitmodules", key}).output;
      }
      if (mode.empty() || mode == "checkout\n") {
        arguments.push_back(fmt::format("--config-env={}=WEIR_SAFE_CHECKOUT", key));
      }
      if (mode != "none\n") {
        updated_paths.push_back(path);
      }
    }
    if (!updated_paths.empty()) {
      arguments.insert(arguments.end(), {"submodule", "--quiet", "update"});
      run_checked_git(parent, std::move(arguments));
    }
    for (const Path& path : updated_paths) {
      update_populated_submodules(path);
    }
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

  void prepare_forced_checkouts(const Path& parent, bool trusts_indexes) const {
    for (const auto& [section, path] : list_populated_submodules(parent)) {
      // Without stat data, the checkout writes every file. It also reports what makes this fail.
      if (!trusts_indexes || !is_index_usable(path)) {
        try_run_git_in(path, {"read-tree", "HEAD"});
      }
      if (update_.clean_mode != CleanMode::none) {
        const char* flags = update_.clean_mode == CleanMode::ignored_too ? "-fqx" : "-fq";
        run_checked_git(path, {"clean", flags, "--", ":(glob)**/.gitattributes"});
      }
      prepare_forced_checkouts(path, trusts_indexes);
    }
  }

  const LocalRepository& repository_;
  const GitDirectory& directory_ = repository_.get_directory();
  const SubmoduleUpdate& update_;
};

}  // namespace

void update_submodules(const LocalRepository& repository, const SubmoduleUpdate& update) {
  const GitDirectory& directory = repository.get_directory();
  if (!exists(directory.work_tree / ".gitmodules") ||
      (!update.initializes && repository.get_config().list("submodule.").empty())) {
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
    SubmoduleUpdater(repository, update).update_all(/*trusts_indexes=*/!was_interrupted);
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
