#include "server/checks/edit_branches.h"

#include "replication/model/refs.h"
#include "replication/model/rules.h"

namespace weir::server {

std::vector<EditBranch> read_edit_branches(const replication::State& state,
                                           const replication::RepositoryRecord& repository,
                                           std::string_view scope, const PathSet& paths) {
  std::map<std::string, PathSet> paths_by_name;
  for (const std::string& path : paths) {
    for (const std::string& name : list_edit_branches(state, repository.id, scope, path)) {
      paths_by_name[name].insert(path);
    }
  }
  if (!paths_by_name.empty()) {
    // A later rule may have given a branch its own scope, in which others can edit the file.
    const proto::RuleSet rules = get_rules(state, repository.id);
    std::erase_if(paths_by_name, [&](const auto& entry) {
      return get_lock_scope(rules, repository, entry.first) != scope;
    });
  }
  std::vector<EditBranch> branches;
  for (auto& [name, branch_paths] : paths_by_name) {
    const auto ref = find_ref(state, repository.id, name);
    git::ObjectId tip(repository.hash_algorithm);
    if (ref) {
      tip = ref->value;
    } else if (const auto deletion = find_latest_ref_change(state, repository.id, name)) {
      tip = deletion->old_value;
    }
    branches.push_back({name, tip, !ref, std::move(branch_paths)});
  }
  return branches;
}

void erase_merged_paths(const VersionComparison& comparison, const MergeSide& side,
                        std::vector<EditBranch>& branches) {
  for (EditBranch& branch : branches) {
    branch.paths = branch.tip.is_zero()
                       ? PathSet()
                       : comparison.list_missing_paths(side, branch.get_side(), branch.paths);
  }
  std::erase_if(branches, [](const EditBranch& branch) { return branch.paths.empty(); });
}

PathSet list_latest_paths(const VersionComparison& comparison, const MergeSide& trunk,
                          std::vector<EditBranch> branches, const MergeSide& side,
                          const PathSet& paths) {
  PathSet merged_paths = paths;
  for (EditBranch& branch : branches) {
    branch.paths = intersect_paths(branch.paths, paths);
    erase_paths(merged_paths, branch.paths);
  }
  PathSet latest_paths = comparison.list_equal_paths(side.tips, trunk.tips, merged_paths);
  for (const EditBranch& branch : branches) {
    PathSet candidates = branch.paths;
    erase_paths(candidates, latest_paths);
    candidates = comparison.list_equal_paths(side.tips, {branch.tip}, candidates);
    erase_paths(candidates, comparison.list_missing_paths(branch.get_side(), trunk, candidates));
    for (const EditBranch& other : branches) {
      if (!other.is_deleted && !candidates.empty()) {
        erase_paths(candidates,
                    comparison.list_missing_paths(branch.get_side(), other.get_side(),
                                                  intersect_paths(candidates, other.paths)));
      }
    }
    latest_paths.merge(candidates);
  }
  return latest_paths;
}

}  // namespace weir::server
