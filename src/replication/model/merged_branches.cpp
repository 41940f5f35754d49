#include "replication/model/merged_branches.h"

#include "replication/model/refs.h"

namespace weir::replication {
namespace {

// By change id, then branch name.
constexpr RepositoryTable<proto::MergedBranch> kBranches{TableId::merged_branches};

}  // namespace

bool has_merged_branches(const State& state, RepositoryId repository_id) {
  bool has_branch = false;
  state.scan(kBranches.make_key(repository_id),
             [&](ByteView /*key*/, const proto::MergedBranch& /*branch*/) {
               has_branch = true;
               return false;
             });
  return has_branch;
}

std::vector<proto::MergedBranch> list_merged_branches(const State& state,
                                                      RepositoryId repository_id,
                                                      std::string_view scope) {
  std::vector<proto::MergedBranch> branches = state.list(kBranches.make_key(repository_id));
  std::erase_if(branches,
                [&](const proto::MergedBranch& branch) { return branch.scope() != scope; });
  return branches;
}

void add_merged_branch(State& state, RepositoryId repository_id, uint64_t change_id,
                       const proto::MergedBranch& branch) {
  state.put(kBranches.make_key(repository_id, change_id, branch.name()), branch);
}

void erase_expired_merged_branches(State& state, RepositoryId repository_id) {
  const uint64_t last_expired_id = get_last_expired_change_id(state, repository_id);
  state.erase_range(kBranches.make_key(repository_id).bytes,
                    kBranches.make_key(repository_id, last_expired_id + 1).bytes);
}

}  // namespace weir::replication
