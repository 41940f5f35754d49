#include "client/commands/submodule_git.h"

#include "client/fetch/object_fetcher.h"

namespace weir::client {

std::string Submodule::get_key(std::string_view setting) const {
  return fmt::format("submodule.{}.{}", name, setting);
}

Path SubmoduleGit::get_work_tree(const Path& path) const {
  const Path& root = repository_.get_directory().work_tree;
  return path.empty() ? root : root / path;
}

Path SubmoduleGit::find_git_directory(const Path& path) const {
  const Bytes line = run(path, {"rev-parse", "--absolute-git-dir"});
  return line.substr(0, line.size() - 1);
}

GitResult SubmoduleGit::try_run(const Path& path, std::vector<std::string> arguments) const {
  constexpr std::string_view kSafeCheckout =
      "!git checkout --quiet --no-overwrite-ignore --no-recurse-submodules";
  std::vector<std::string> environment = {
      fmt::format("{}={}", kSafeCheckoutVariable, kSafeCheckout),
      fmt::format("{}=checkout", kPlainCheckoutVariable), "LANGUAGE=C"};
  if (!path.empty()) {
    arguments.insert(arguments.begin(), {"-C", path, "--git-dir=.git", "--work-tree=."});
    environment.emplace_back("GIT_INDEX_FILE");
  }
  if (is_forced_) {
    arguments.insert(arguments.begin(),
                     {"-c", "core.hooksPath=/dev/null", "-c", "core.useReplaceRefs=false"});
  }
  return try_run_git_with_token(repository_, {.arguments = std::move(arguments),
                                              .added_environment = std::move(environment)});
}

Bytes SubmoduleGit::run(const Path& path, std::vector<std::string> arguments) const {
  GitResult result = try_run(path, std::move(arguments));
  // After it has failed to write a file, `git checkout` moves HEAD and exits with 0.
  if (('\n' + result.error_output).find("\nerror: unable to ") != std::string::npos) {
    throw Error(ErrorCode::io_failure,
                "HEAD has moved, but Git cannot write the files of the submodules: {}",
                result.describe_errors());
  }
  if (result.exit_code != 0) {
    throw Error(ErrorCode::conflict, "HEAD has moved, but Git cannot update the submodules: {}",
                result.describe_errors());
  }
  return std::move(result.output);
}

bool SubmoduleGit::has_modules_file(const Path& parent) const {
  return is_regular_file(symlink_status(get_work_tree(parent) / ".gitmodules"));
}

// `git submodule foreach` would fail on a gitlink that .gitmodules lacks.
std::vector<Submodule> SubmoduleGit::list_children(const Path& parent) const {
  if (!has_modules_file(parent)) {
    return {};
  }
  constexpr std::string_view kPrefix = "submodule.";
  constexpr std::string_view kSuffix = ".path";
  const Path root = get_work_tree(parent);
  std::vector<Submodule> submodules;
  for (const auto& [key, value] : Config::load_file(root / ".gitmodules").list(kPrefix)) {
    if (key.ends_with(kSuffix) && key.size() > kPrefix.size() + kSuffix.size()) {
      const bool has_files = is_nonempty_submodule(parent, value);
      submodules.push_back(
          {key.substr(kPrefix.size(), key.size() - kPrefix.size() - kSuffix.size()), value,
           has_files, has_files && exists(root / value / ".git")});
    }
  }
  return submodules;
}

// `path` comes from a commit, so it may lead out of the working tree.
bool SubmoduleGit::is_nonempty_submodule(const Path& parent, const Path& path) const {
  const Path root = canonical(get_work_tree("")) / parent / path;
  std::error_code error;
  return path.is_relative() && path.has_filename() && is_directory(root, error) &&
         !is_empty(root) && canonical(root) == root &&
         try_run(parent, {"--literal-pathspecs", "ls-tree", "HEAD", "--", path})
             .output.starts_with("160000");
}

bool SubmoduleGit::may_be_active(const Path& parent, const Submodule& submodule,
                                 bool initializes) const {
  const auto has_key = [&](const std::string& key) {
    return try_run(parent, {"config", key}).exit_code == 0;
  };
  const Bytes value = try_run(parent, {"config", "--bool", submodule.get_key("active")}).output;
  return value.empty()
             ? initializes || has_key("submodule.active") || has_key(submodule.get_key("url"))
             : value == "true\n";
}

Bytes SubmoduleGit::read_update_mode(const Path& parent, const Submodule& submodule) const {
  const std::string key = submodule.get_key("update");
  const Bytes mode = try_run(parent, {"config", key}).output;
  return mode.empty() ? try_run(parent, {"config", "--file=.gitmodules", key}).output : mode;
}

}  // namespace weir::client
