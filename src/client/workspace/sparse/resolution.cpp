#include "client/workspace/sparse/resolution.h"

#include "client/store/paths.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/sparse/profiles.h"

namespace weir::client {
namespace {

// Does nothing if the filter keeps all trees. An index that is not sparse lists every file.
void fetch_selected_trees(LocalRepository& repository, ObjectFetcher& fetcher,
                          const CommitTree& target, const git::SparseProfile& cone) {
  if (!repository.has_all_trees()) {
    const std::optional<git::ObjectId> head = repository.read_head().commit;
    fetch_cone_trees(
        fetcher, target,
        uses_sparse_index(repository, /*is_state_written=*/true) ? cone : git::SparseProfile(),
        head ? std::optional(CommitTree{*head, read_commit_tree(repository, fetcher, *head)})
             : std::nullopt);
  }
}

// The cone seldom changes, so its trees come in the same request as those of the profiles.
void fetch_profile_trees(LocalRepository& repository, ObjectFetcher& fetcher,
                         const CommitTree& target, const std::optional<SparseState>& current,
                         const Selection& selection) {
  if (selection.profile_names.empty()) {
    return;
  }
  std::vector<std::string> directories;
  if (current && current->selection == selection) {
    directories = current->cone.get_directories();
  }
  directories.emplace_back(kProfileDirectory);
  fetch_selected_trees(repository, fetcher, target,
                       git::SparseProfile::from_directories(std::move(directories)));
}

}  // namespace

SparseState resolve_sparse_state(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const CommitTree& target,
                                 const std::optional<SparseState>& current,
                                 const std::optional<Selection>& selection) {
  const FetchingReader reader(repository, fetcher);
  const ProfileCatalog catalog(reader, target.tree);
  if (selection) {
    fetch_profile_trees(repository, fetcher, target, current, *selection);
    const git::SparseProfile cone = catalog.resolve(*selection);
    if (cone.get_directories().empty() && !selection->allows_no_directory) {
      throw Error(ErrorCode::invalid_input,
                  "the selection names no directory; '.' is the whole tree, and the line "
                  "'%root-files' selects only the files of the root");
    }
    fetch_selected_trees(repository, fetcher, target, cone);
    const std::vector<std::string> missing = catalog.describe_missing_directories(cone);
    if (!missing.empty() && missing.size() == cone.get_directories().size()) {
      throw Error(ErrorCode::not_found, "the commit has none of the selected directories:{}",
                  format_list(missing));
    }
    catalog.warn_of_missing_directories(cone, fetcher.get_progress());
    return {{selection->profile_names, selection->directories}, cone};
  }
  if (!current) {
    throw Error(
        ErrorCode::invalid_input,
        "the sparse patterns are not in cone form; pass --profile, --sparse-file or --full");
  }
  SparseState state = *current;
  fetch_profile_trees(repository, fetcher, target, current, state.selection);
  state.cone = catalog.resolve_or_keep(state, &fetcher.get_progress());
  fetch_selected_trees(repository, fetcher, target, state.cone);
  catalog.warn_of_missing_directories(state.cone, fetcher.get_progress());
  return state;
}

bool is_profile_stale(LocalRepository& repository, ObjectFetcher& fetcher, bool may_fetch) {
  const std::optional<SparseState> state = read_sparse_state(repository);
  const std::optional<git::ObjectId> commit = repository.read_head().commit;
  if (!state || state->selection.profile_names.empty() || !commit) {
    return false;
  }
  const FetchingReader reader(repository, fetcher);
  const git::ObjectSource& stored_objects = repository.get_objects();
  try {
    const ProfileCatalog catalog(may_fetch ? reader : stored_objects,
                                 read_commit_tree(repository, fetcher, *commit));
    return catalog.resolve(state->selection) != state->cone;
  } catch (const Error&) {
    return false;  // The next sync reports the cause.
  }
}

}  // namespace weir::client
