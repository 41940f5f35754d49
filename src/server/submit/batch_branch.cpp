#include "server/submit/batch_branch.h"

#include "git/commit.h"

namespace weir::server {

CommitIds BatchBranch::list_commits(const git::ObjectId& included,
                                    const CommitIds& excluded) const {
  return stored.list_commits({{included}}, excluded);
}

CommitIds BatchBranch::list_parents(const git::ObjectId& commit) const {
  const Bytes content = stored.read(commit, git::ObjectType::commit);
  const auto parents = git::parse_commit(commit.get_algorithm(), content).parents;
  return {parents.begin(), parents.end()};
}

}  // namespace weir::server
