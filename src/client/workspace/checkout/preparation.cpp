#include "client/workspace/checkout/preparation.h"

#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/sparse/resolution.h"

namespace weir::client {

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

void check_head_unmoved(const LocalRepository& repository, const CheckoutIntent& intent) {
  const std::optional<std::string>& branch = intent.new_head.branch;
  if (repository.read_head() != intent.old_head ||
      (branch && repository.get_refs().resolve(*branch) != intent.branch_base)) {
    throw Error(ErrorCode::conflict,
                "HEAD or the branch moved during the download; run the command again");
  }
}

PreparedCheckout prepare_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                                  const CheckoutTarget& target,
                                  const std::optional<Selection>& selection, bool is_forced) {
  fetcher.get_progress().finish_phase("history");
  CheckoutIntent intent{.old_head = repository.read_head(),
                        .new_head = target.head,
                        .branch_base = target.branch_base,
                        .is_forced = is_forced};
  if (!is_forced) {
    check_no_operation_in_progress(repository.get_directory());
  } else if (target.head.branch) {
    // Completing an interrupted checkout may have moved it since `target` was chosen.
    intent.branch_base = repository.get_refs().resolve(*target.head.branch);
  }
  if (target.head.branch) {
    check_branch_unused(repository.get_directory(), *target.head.branch);
  }
  const std::optional<SparseState> current = read_sparse_state(repository);
  const git::ObjectId tree = read_commit_tree(repository, fetcher, *target.head.commit);
  intent.sparse = resolve_sparse_state(repository, fetcher, tree, current, selection);
  intent.changes_sparse_state = intent.sparse != current;
  return {std::move(intent), tree, current.value_or(SparseState()).cone};
}

void refuse_to_overwrite(std::string_view formatted_paths) {
  throw Error(ErrorCode::conflict,
              "nothing was changed, because this local work would be overwritten:{}\n"
              "Commit, stash or remove it, then run the command again.",
              formatted_paths);
}

}  // namespace weir::client
