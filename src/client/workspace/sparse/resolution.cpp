#include "client/workspace/sparse/resolution.h"

#include "client/store/paths.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/sparse/profiles.h"

namespace weir::client {

SparseState resolve_sparse_state(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const git::ObjectId& tree,
                                 const std::optional<SparseState>& current,
                                 const std::optional<Selection>& selection) {
  const FetchingReader reader(repository, fetcher);
  const ProfileCatalog catalog(reader, tree);
  if (selection) {
    const git::SparseProfile cone = catalog.resolve(*selection);
    if (cone.get_directories().empty() && !selection->allows_no_directory) {
      throw Error(ErrorCode::invalid_input,
                  "the selection names no directory; '.' is the whole tree, and the line "
                  "'%root-files' selects only the files of the root");
    }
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
  try {
    state.cone = catalog.resolve(state.selection);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found && error.get_code() != ErrorCode::invalid_input) {
      throw;
    }
    fetcher.get_progress().warn(fmt::format("keeping the current directories: {}", error.what()));
  }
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
