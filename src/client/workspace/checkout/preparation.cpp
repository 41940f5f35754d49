#include "client/workspace/checkout/preparation.h"

#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/sparse/resolution.h"
#include "git/tree_diff.h"
#include "platform/file_names.h"
#include "platform/file_status.h"
#include "util/text.h"

namespace weir::client {
namespace {

void check_head_may_move(const GitDirectory& directory, const CheckoutIntent& intent) {
  if (!intent.is_forced) {
    check_no_operation_in_progress(directory);
  }
  if (intent.new_head.branch) {
    check_branch_unused(directory, *intent.new_head.branch);
  }
}

// The files of a new directory that is a submodule's working tree, also a former one's, would
// belong to both repositories, and a later checkout would remove them from the submodule.
void check_no_submodule_replaced(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const git::ObjectId& old_tree, const git::ObjectId& new_tree,
                                 const git::SparseProfile& cone) {
  const FetchingReader trees(repository, fetcher);
  git::diff_trees(trees, old_tree, new_tree, [&](const git::TreeChange& change) {
    // On Windows a refused name could denote a path outside the workspace, or another machine.
    if (change.new_entry == nullptr || !change.is_tree() ||
        find_name_restriction(change.new_entry->name)) {
      return false;
    }
    if (change.old_entry != nullptr && cone.get_coverage(change.path) != git::Coverage::none) {
      return true;
    }
    const Path directory = repository.get_directory().work_tree / change.path;
    std::error_code absent;
    if (try_get_entry_type(directory) != FileType::directory) {
      return false;
    }
    if (change.old_entry == nullptr && exists(directory / ".git", absent)) {
      throw Error(ErrorCode::conflict,
                  "nothing was changed, because plain files replace the submodule {0}; run 'git "
                  "submodule deinit {0}' or delete that directory, then run the command again",
                  quote_text(change.path));
    }
    return true;
  });
}

}  // namespace

bool is_intent_current(const LocalRepository& repository, const CheckoutIntent& intent) {
  const Head head = repository.read_head();
  if (head != intent.old_head && head != intent.new_head) {
    return false;
  }
  if (!intent.new_head.branch) {
    return true;
  }
  const std::optional<git::ObjectId> value = repository.get_refs().resolve(*intent.new_head.branch);
  return value == intent.branch_base || value == intent.new_head.commit;
}

Bytes read_sparse_settings(const GitDirectory& directory) {
  return read_file_if_exists(directory.git_dir / "info/sparse-checkout").value_or("") + '\0' +
         read_file_if_exists(directory.git_dir / "config.worktree").value_or("");
}

void check_state_unchanged(const LocalRepository& repository, const CheckoutIntent& intent,
                           ByteView sparse_settings) {
  const std::optional<std::string>& branch = intent.new_head.branch;
  if (repository.read_head() != intent.old_head ||
      (branch && repository.get_refs().resolve(*branch) != intent.branch_base)) {
    throw Error(ErrorCode::conflict,
                "HEAD or the branch moved during the download; run the command again");
  }
  if (read_sparse_settings(repository.get_directory()) != sparse_settings) {
    throw Error(ErrorCode::conflict,
                "the sparse checkout changed during the download; run the command again");
  }
  check_head_may_move(repository.get_directory(), intent);
}

PreparedCheckout prepare_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                                  const CheckoutTarget& target,
                                  const std::optional<Selection>& selection, bool is_forced) {
  fetcher.get_progress().finish_phase("history");
  CheckoutIntent intent{.old_head = repository.read_head(),
                        .new_head = target.head,
                        .branch_base = target.branch_base,
                        .is_forced = is_forced};
  if (is_forced && target.head.branch) {
    // Completing an interrupted checkout may have moved it since `target` was chosen.
    intent.branch_base = repository.get_refs().resolve(*target.head.branch);
  }
  check_head_may_move(repository.get_directory(), intent);
  Bytes sparse_settings = read_sparse_settings(repository.get_directory());
  const std::optional<SparseState> current = read_sparse_state(repository);
  const git::ObjectId tree = read_commit_tree(repository, fetcher, *target.head.commit);
  intent.sparse =
      resolve_sparse_state(repository, fetcher, {*target.head.commit, tree}, current, selection);
  intent.changes_sparse_state = intent.sparse != current;
  if (!is_forced && intent.old_head.commit && !repository.get_config().list("submodule.").empty()) {
    check_no_submodule_replaced(repository, fetcher,
                                read_commit_tree(repository, fetcher, *intent.old_head.commit),
                                tree, intent.sparse.cone);
  }
  return {std::move(intent), tree, current.value_or(SparseState()).cone,
          std::move(sparse_settings)};
}

void refuse_to_overwrite(std::string_view formatted_paths) {
  throw Error(ErrorCode::conflict,
              "nothing was changed, because this local work would be overwritten:{}\n"
              "Commit, stash or remove it, or give it up with 'weir revert', which keeps a copy. "
              "Then run the command again.",
              formatted_paths);
}

}  // namespace weir::client
