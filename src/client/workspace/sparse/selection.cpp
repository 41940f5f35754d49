#include "client/workspace/sparse/selection.h"

#include <algorithm>
#include <ranges>

#include "client/store/lock_file.h"
#include "client/store/versioned_settings.h"
#include "git/commit.h"
#include "git/object_check.h"
#include "git/tree_diff.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kProfileComment = "# weir v1 profile ";
constexpr std::string_view kDirectoryComment = "# weir v1 directory /";
constexpr char kSparseIndexKey[] = "index.sparse";
constexpr char kIndexVersionKey[] = "index.version";
constexpr char kGuardedIndexVersion[] = "4";
// Releases up to 0.3.0 set it together with index.sparse, so it tells that value from the user's.
constexpr char kSparseAdviceKey[] = "advice.sparseIndexExpanded";

Path get_patterns_path(const Path& git_dir) {
  return git_dir / "info" / "sparse-checkout";
}

// As git-worktree(1) says, two keys must then move, or they would apply to every worktree.
void enable_worktree_config(const LocalRepository& repository) {
  if (repository.get_config().get_bool("extensions.worktreeconfig").value_or(false)) {
    return;
  }
  const GitDirectory& directory = repository.get_directory();
  const Config shared = Config::load_file(directory.common_dir / "config");
  std::vector<ConfigChange> changes = {{"extensions.worktreeConfig", {"true"}}};
  for (const std::string key : {"core.bare", "core.worktree"}) {
    const std::optional<std::string> value = shared.get_string(key);
    if (value && (key != "core.bare" || shared.get_bool(key) == true)) {
      update_config(directory, {{key, {*value}}}, ConfigScope::main_worktree);
      changes.push_back({key, {}});
    }
  }
  update_config(directory, changes);
}

bool has_other_sparse_worktree(const GitDirectory& directory) {
  return std::ranges::any_of(list_worktree_directories(directory), [&](const Path& git_dir) {
    if (!exists(get_patterns_path(git_dir)) || equivalent(git_dir, directory.git_dir)) {
      return false;
    }
    for (const Path& path : {git_dir / "config.worktree", directory.common_dir / "config"}) {
      if (const auto value = exists(path) ? Config::load_file(path).get_bool("core.sparsecheckout")
                                          : std::nullopt) {
        return *value;
      }
    }
    return false;
  });
}

// Returns whether it has changed the configuration. Another worktree may need the extension.
bool update_library_guard(const LocalRepository& repository, bool is_needed) {
  const GitDirectory& directory = repository.get_directory();
  const bool is_set = repository.get_config().get_string(kLibraryGuardKey).has_value();
  is_needed = is_needed || (!is_set && has_other_sparse_worktree(directory));
  is_needed = is_needed || (is_set && list_worktree_directories(directory).size() > 1);
  const bool guards_jgit = repository.get_config().get_string(kJgitGuardKey) == kJgitGuardValue;
  if (is_needed == is_set && is_needed == guards_jgit) {
    return false;
  }
  if (is_needed) {
    std::vector<ConfigChange> changes = {{"core.repositoryFormatVersion", {"1"}},
                                         {kLibraryGuardKey, {"true"}},
                                         {kJgitGuardKey, {kJgitGuardValue}}};
    // It applies to an index that Git creates, as in a linked worktree.
    if (!repository.get_config().get_string(kIndexVersionKey)) {
      changes.push_back({kIndexVersionKey, {kGuardedIndexVersion}});
    }
    update_config(directory, changes);
  } else {
    update_config(directory, {{kLibraryGuardKey, {}}, {kJgitGuardKey, {}}});
  }
  return true;
}

// Returns the scopes in which an earlier release has set index.sparse, unless it is still the
// default: a full index needs the trees that the filter omits.
std::vector<ConfigScope> list_default_sparse_index_scopes(const LocalRepository& repository) {
  const auto has_default = [](const Config& config) {
    return config.get_bool(kSparseIndexKey) == true && config.get_bool(kSparseAdviceKey) == false;
  };
  if (!has_default(repository.get_config()) || !repository.has_all_trees()) {
    return {};
  }
  const GitDirectory& directory = repository.get_directory();
  std::vector<ConfigScope> scopes;
  for (const auto& [path, scope] :
       {std::pair(directory.common_dir / "config", ConfigScope::repository),
        {directory.git_dir / "config.worktree", ConfigScope::worktree}}) {
    // `git sparse-checkout` may have written index.sparse again, in the worktree's file.
    if (exists(path) && (!scopes.empty() || has_default(Config::load_file(path)))) {
      scopes.push_back(scope);
    }
  }
  return scopes;
}

// Whether the tree of HEAD in the worktree at `git_dir` is past the limits for trees or has an
// unsafe name, so that no full index can list it.
bool is_head_past_limits(LocalRepository& repository, const Path& git_dir) {
  const ObjectStore& objects = repository.get_objects();
  GitDirectory worktree = repository.get_directory();
  worktree.git_dir = git_dir;
  try {
    bool has_unsafe_name = false;
    if (const std::optional<git::ObjectId> head = RefStore(worktree).resolve("HEAD")) {
      const Bytes content = objects.read(*head, git::ObjectType::commit);
      git::diff_trees(objects, {}, git::parse_commit(objects.get_algorithm(), content).tree,
                      [&](const git::TreeChange& change) {
                        has_unsafe_name |= !git::is_safe_entry_name(change.new_entry->name,
                                                                    change.new_entry->mode);
                        return true;
                      });
    }
    return has_unsafe_name;
  } catch (const Error& error) {
    return error.get_code() == ErrorCode::limit_exceeded;  // A checkout reports any damage.
  }
}

}  // namespace

std::string SparseState::to_sparse_checkout() const {
  std::string text;
  if (!selection.profile_names.empty()) {
    for (const std::string& name : selection.profile_names) {
      text += fmt::format("{}{}\n", kProfileComment, name);
    }
    for (const std::string& directory : selection.directories.get_directories()) {
      text += fmt::format("{}{}/\n", kDirectoryComment, directory);
    }
  }
  return text + cone.to_sparse_checkout();
}

std::optional<SparseState> SparseState::parse_sparse_checkout(std::string_view text) {
  const std::optional<git::SparseProfile> cone = git::SparseProfile::parse_sparse_checkout(text);
  if (!cone) {
    return std::nullopt;
  }
  std::vector<std::string> names;
  std::vector<std::string> directories;
  for (const std::string_view line : split_trimmed_lines(text)) {
    if (line.starts_with(kProfileComment)) {
      names.emplace_back(line.substr(kProfileComment.size()));
    } else if (line.starts_with(kDirectoryComment)) {
      directories.emplace_back(line.substr(kDirectoryComment.size()));
    }
  }
  if (names.empty()) {
    return SparseState{{.directories = *cone}, *cone};
  }
  return SparseState{{names, git::SparseProfile::from_directories(directories)}, *cone};
}

std::optional<SparseState> read_sparse_state(const LocalRepository& repository) {
  const std::optional<Bytes> text =
      read_file_if_exists(get_patterns_path(repository.get_directory().git_dir));
  if (!text || !is_sparse_checkout_enabled(repository.get_config())) {
    return SparseState();
  }
  return SparseState::parse_sparse_checkout(*text);
}

void write_sparse_state(const LocalRepository& repository, const SparseState& state) {
  const GitDirectory& directory = repository.get_directory();
  // Older libraries refuse the extension, so a repository with one worktree stays without it.
  if (list_worktree_directories(directory).size() > 1) {
    enable_worktree_config(repository);
  }
  if (state != SparseState()) {
    update_library_guard(repository, /*is_needed=*/true);
  }
  const Path path = get_patterns_path(directory.git_dir);
  LockSet lock(directory);
  lock.acquire(path);
  lock.replace_file(path, state.to_sparse_checkout());
  if (state == SparseState()) {
    update_config(directory, {{"core.sparseCheckout", {"false"}}}, ConfigScope::worktree);
    update_library_guard(repository, /*is_needed=*/false);
    return;
  }
  std::vector<ConfigChange> changes = {{"core.sparseCheckout", {"true"}},
                                       {"core.sparseCheckoutCone", {"true"}}};
  // Without the trees outside the profile, an older Git must not expand the index either.
  const bool is_versioned =
      repository.has_all_trees() &&
      has_versioned_settings(repository.get_config(), VersionedSettings::sparse_index);
  if (!is_versioned && uses_sparse_index(repository, /*is_state_written=*/true)) {
    changes.push_back(
        {kSparseIndexKey, {"true"}});  // It may be a default, or from the environment.
  }
  update_config(directory, changes, ConfigScope::worktree);
}

bool is_sparse_checkout_enabled(const Config& config) {
  return config.get_bool("core.sparsecheckout").value_or(false);
}

bool uses_sparse_index(const LocalRepository& repository, bool is_state_written) {
  const Config& config = repository.get_config();
  if (const std::optional<bool> value = config.get_bool(kSparseIndexKey)) {
    return *value &&
           (is_state_written || config.get_bool("core.sparsecheckoutcone").value_or(false));
  }
  return is_state_written && !repository.has_all_trees();
}

bool needs_path_compression(const Config& config, const SparseState& state) {
  return state != SparseState() &&
         config.get_string(kIndexVersionKey).value_or(kGuardedIndexVersion) == kGuardedIndexVersion;
}

bool can_enable_sparse_index(const Config& config, bool is_state_written) {
  return !config.get_string(kSparseIndexKey) &&
         (is_state_written || config.get_bool("core.sparsecheckoutcone").value_or(false));
}

void enable_sparse_index(const GitDirectory& directory, std::string_view limit_error,
                         Progress& progress) {
  update_config(directory, {{kSparseIndexKey, {"true"}}}, ConfigScope::worktree);
  progress.warn(
      fmt::format("setting index.sparse=true, because a full index is refused: {}", limit_error));
}

void update_sparse_settings(LocalRepository& repository) {
  // The extension comes first, so that libgit2 never opens the full index.
  const bool has_changed =
      update_library_guard(repository, is_sparse_checkout_enabled(repository.get_config()));
  const std::vector<ConfigScope> scopes = list_default_sparse_index_scopes(repository);
  std::vector<ConfigChange> removals = {{kSparseAdviceKey, {}}};
  // The key of the repository's scope applies to every worktree.
  const std::vector<Path> git_dirs = std::ranges::count(scopes, ConfigScope::repository) > 0
                                         ? list_worktree_directories(repository.get_directory())
                                         : std::vector{repository.get_directory().git_dir};
  if (!scopes.empty() && std::ranges::none_of(git_dirs, [&](const Path& git_dir) {
        return is_head_past_limits(repository, git_dir);
      })) {
    removals.push_back({kSparseIndexKey, {}});
  }
  for (const ConfigScope scope : scopes | std::views::reverse) {
    update_config(repository.get_directory(), removals, scope);
  }
  if (has_changed || !scopes.empty()) {
    repository.reload_config();
  }
}

bool expects_files_outside_cone(const Config& config) {
  return config.get_bool("sparse.expectfilesoutsideofpatterns").value_or(false);
}

}  // namespace weir::client
