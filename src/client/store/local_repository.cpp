#include "client/store/local_repository.h"

#include <algorithm>
#include <future>

#include "client/store/config_backup.h"
#include "client/store/flush_marker.h"
#include "client/store/staged_file.h"
#include "git/filter.h"
#include "platform/environment.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kExtensionPrefix = "extensions.";
constexpr std::string_view kSupportedExtensions[] = {
    "noop",       "noop-v1",           "objectformat",   "preciousobjects",    "partialclone",
    "refstorage", "relativeworktrees", "worktreeconfig", "submodulepathconfig"};
constexpr const char* kUnsupportedVariables[] = {
    "GIT_OBJECT_DIRECTORY", "GIT_ALTERNATE_OBJECT_DIRECTORIES",
    "GIT_SHALLOW_FILE",     "GIT_GRAFT_FILE",
    "GIT_REPLACE_REF_BASE", "GIT_REFERENCE_BACKEND"};

// Git does not sync the file when it replaces it. It rejects one that a power loss has filled with
// zeros, but takes an empty one for a complete SHA-1 repository with no remote and no profile.
void check_config_not_empty(const GitDirectory& directory) {
  const Path path = directory.common_dir / "config";
  if (std::error_code error; file_size(path, error) == 0) {
    throw Error(ErrorCode::corruption,
                "{} is empty, as it may be after a power loss. Your files and commits are intact; "
                "replace it with that of a new clone with the same options",
                quote_text(path.string()));
  }
}

Config check_support(const GitDirectory& directory, Config config) {
  check_config_not_empty(directory);
  const auto fail = [&](std::string_view feature) {
    throw Error(ErrorCode::invalid_input, "{} uses {}, which weir does not support",
                quote_text(directory.common_dir.string()), feature);
  };
  if (const auto storage = config.get_string("extensions.refStorage");
      storage && storage != "files") {
    fail(fmt::format("the ref storage {} ('git refs migrate --ref-format=files' converts it)",
                     quote_text(*storage)));
  }
  for (const auto& [key, value] : config.list(kExtensionPrefix)) {
    if (std::ranges::count(kSupportedExtensions, key.substr(kExtensionPrefix.size())) == 0 &&
        config.get_integer("core.repositoryFormatVersion") == 1) {
      fail(quote_text(key));
    }
  }
  for (const char* name : kUnsupportedVariables) {
    if (find_environment_variable(name)) {
      fail(fmt::format("the environment variable {}", name));
    }
  }
  return config;
}

}  // namespace

LocalRepository::LocalRepository(const GitDirectory& directory)
    : LocalRepository(directory, Config::load(directory)) {}

LocalRepository::LocalRepository(GitDirectory directory, Config config)
    : directory_(std::move(directory)),
      config_(check_support(directory_, std::move(config))),
      shared_permissions_(directory_.common_dir, get_sharing_rule(config_)),
      objects_(directory_.get_objects_directory(), directory_.algorithm),
      hooks_(directory_, config_),
      reflog_(directory_, config_),
      refs_(directory_, reflog_, hooks_),
      remote_name_(choose_remote_name(config_)) {}

LocalRepository LocalRepository::discover(bool allows_unproven_files) {
  restore_damaged_config_above(get_current_directory());
  // Each takes a Git process, so they run at once. The directory's errors are the more precise.
  std::future<Config> config = std::async(std::launch::async, Config::discover);
  GitDirectory directory = GitDirectory::discover(get_current_directory());
  if (!allows_unproven_files) {
    check_files_proven(directory);
  }
  return {std::move(directory), config.get()};
}

Path LocalRepository::get_index_path() const {
  const std::optional<std::string> path = find_environment_variable("GIT_INDEX_FILE");
  return path && directory_.uses_index_variable ? directory_.work_tree / *path
                                                : directory_.git_dir / "index";
}

Head LocalRepository::read_head() const {
  return {refs_.read_symbolic("HEAD"), refs_.resolve("HEAD")};
}

std::string LocalRepository::get_relative_path(const Path& path) const {
  const Path normal_path = path.lexically_normal();
  // The working tree's path is canonical, but `path` may reach it through a symbolic link.
  Path root;
  for (const Path& name : normal_path.list_names()) {
    root /= name;
    if (std::error_code absent; equivalent(root, directory_.work_tree, absent)) {
      const Path relative = normal_path.lexically_relative(root);
      return relative == "."
                 ? ""
                 : (relative.has_filename() ? relative : relative.parent_path()).string();
    }
  }
  throw Error(ErrorCode::invalid_input, "{} is outside the workspace", quote_text(path.string()));
}

void LocalRepository::select_remote(std::string name, std::string url) {
  remote_name_ = std::move(name);
  selected_url_ = std::move(url);
}

std::optional<std::string> LocalRepository::get_remote_setting(std::string_view key) const {
  return config_.get_string(fmt::format("remote.{}.{}", remote_name_, key));
}

std::string LocalRepository::get_filter() const {
  return get_remote_setting("partialclonefilter").value_or("");
}

git::ObjectFilter LocalRepository::parse_filter() const {
  const std::string spec = get_filter();
  return spec.empty() ? git::ObjectFilter() : git::ObjectFilter::parse(spec);
}

bool LocalRepository::has_all_trees() const {
  const git::ObjectFilter filter = parse_filter();
  return !filter.tree_depth_limit && filter.keeps_type(git::ObjectType::tree);
}

std::string LocalRepository::get_remote_url() const {
  const std::optional<std::string> url =
      selected_url_ ? selected_url_ : find_remote_url(directory_, config_, remote_name_);
  if (!url) {
    throw Error(ErrorCode::invalid_input, "the repository at {} has no remote",
                quote_text(directory_.work_tree.string()));
  }
  check_url_allowed(config_, *url);
  return *url;
}

std::vector<Path> list_worktree_directories(const GitDirectory& directory) {
  std::vector<Path> paths = list_directory(directory.common_dir / "worktrees");
  paths.push_back(directory.common_dir);
  return paths;
}

}  // namespace weir::client
