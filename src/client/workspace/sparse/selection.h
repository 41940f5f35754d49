// What the user chose to check out, and how a workspace records it.

#pragma once

#include "client/store/local_repository.h"
#include "client/transport/progress.h"
#include "git/profiles/named_profiles.h"

namespace weir::client {

// Git ignores this extension, and libgit2 refuses a repository that has it.
inline constexpr char kLibraryGuardKey[] = "extensions.noop-v1";
// JGit ignores unknown extensions. It refuses a repository in which this key, which Git does not
// read, is not a boolean, and prints the value.
inline constexpr char kJgitGuardKey[] = "core.trustFolderStat";
inline constexpr char kJgitGuardValue[] =
    "JGit would commit the deletion of files outside the sparse checkout";

using git::Selection;

// The sparse state of a working tree. It lives in Git's info/sparse-checkout: `cone` as patterns
// and `selection` as comments. So they change together, and `git sparse-checkout` replaces both.
struct SparseState {
  Selection selection;
  git::SparseProfile cone;  // `selection` with its profiles resolved at some commit.

  std::string to_sparse_checkout() const;
  // Returns nullopt unless the patterns are in cone form.
  static std::optional<SparseState> parse_sparse_checkout(std::string_view text);

  bool operator==(const SparseState&) const = default;
};

// Returns nullopt if the working tree has sparse patterns that are not in cone form.
std::optional<SparseState> read_sparse_state(const LocalRepository& repository);

// Writes the patterns and Git's sparse settings durably, for this worktree only.
void write_sparse_state(const LocalRepository& repository, const SparseState& state);

// Whether the index must have version 4, which isomorphic-git refuses. That library would take the
// files outside the profile for deleted. Another `index.version` in `config` overrides it.
bool needs_path_compression(const Config& config, const SparseState& state);

bool is_sparse_checkout_enabled(const Config& config);

// Whether Git reads and writes a sparse index: now, or with `is_state_written` once
// write_sparse_state() has run. A new sparse checkout gets one by default only if the filter omits
// trees: Git before 2.56 can corrupt such an index and lose the staged changes, and `git status` of
// every version can fail on one.
bool uses_sparse_index(const LocalRepository& repository, bool is_state_written);

// Whether index.sparse is unset, and Git would write a sparse index after enable_sparse_index().
bool can_enable_sparse_index(const Config& config, bool is_state_written);
// Sets index.sparse for this worktree, and warns that `limit_error` is the reason.
void enable_sparse_index(const GitDirectory& directory, std::string_view limit_error,
                         Progress& progress);

// Removes an index.sparse that an earlier release has set, unless the filter omits trees or HEAD is
// past the limits for trees. Makes libgit2 refuse a repository in which any worktree has a sparse
// checkout, where it would stage the deletion of every absent file. Reloads the configuration if it
// changes it.
void update_sparse_settings(LocalRepository& repository);

// Whether a file outside the cone is to be ignored. Otherwise Git treats it as checked out.
bool expects_files_outside_cone(const Config& config);

}  // namespace weir::client
