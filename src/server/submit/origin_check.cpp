#include "server/submit/origin_check.h"

#include "replication/model/submits.h"
#include "server/repository/branch_index.h"
#include "util/text.h"
#include "wire/submit.h"

namespace weir::server {
namespace {

using git::ObjectId;

std::string format_branch(std::string_view name) {
  return escape_text(name.substr(std::string_view("refs/heads/").size()));
}

}  // namespace

void OriginCheck::read_copies(const CommitIds& new_commits) {
  copies_ = list_commit_copies(*branch_.snapshot.state, branch_.snapshot.record.id, new_commits);
}

void OriginCheck::read_siblings(const CommitIds& new_commits) {
  siblings_ =
      list_commit_siblings(*branch_.snapshot.state, branch_.snapshot.record.id, new_commits);
}

// A landed commit that a force-push has dropped counts only for a copy of the submit that landed
// it.
std::optional<ObjectId> OriginCheck::find_landed_id(const ObjectId& id, uint64_t nonce) const {
  if (const auto landed = branch_.landed_ids.find(id); landed != branch_.landed_ids.end()) {
    return landed->second;
  }
  if (const auto record = find_landed_commit(*branch_.snapshot.state, branch_.snapshot.record.id,
                                             branch_.name, id)) {
    const ObjectId landed_id = ObjectId::from_bytes(record->landed_id());
    if (std::ranges::count(record->nonces(), nonce) > 0 ||
        (branch_.stored.has_commit(landed_id) &&
         branch_.list_commits(landed_id, {branch_.stored_tip}).empty())) {
      return landed_id;
    }
  }
  if (const auto entry = copies_.find(id); entry != copies_.end()) {
    for (const ObjectId& copy : entry->second) {
      if (const auto landed = branch_.landed_ids.find(copy); landed != branch_.landed_ids.end()) {
        return landed->second;
      }
    }
  }
  return find_reached_copy(branch_.stored, copies_, id, branch_.stored_tip);
}

CommitIds OriginCheck::list_unlanded_commits(const ObjectId& tip, const CommitIds& new_commits,
                                             uint64_t nonce) const {
  const absl::flat_hash_set<ObjectId> new_ids(new_commits.begin(), new_commits.end());
  CommitIds commits;
  for (CommitIds parents = {tip}; !parents.empty() && new_ids.contains(parents.front()) &&
                                  !find_landed_id(parents.front(), nonce);
       parents = branch_.list_parents(commits.back())) {
    commits.push_back(parents.front());
  }
  return commits;
}

// A submit lands every commit that the branch lacks, not only those that its sender wrote.
void OriginCheck::check_origins(const CommitIds& commits,
                                const proto::SubmitRequest& request) const {
  const auto throw_refusal = [&](const ObjectId& commit, std::string_view cause) {
    throw Error(ErrorCode::invalid_input, "it would land commit {:.12}, which {}. {}", commit,
                cause, describe_remedy(commits, commit));
  };
  const auto match = branch_.repository.get_branches().find_protected_commit(
      branch_.snapshot, branch_.name, commits,
      commits.size() <= request.uploaded_commit_count()
          ? std::optional(request.last_id_before_upload())
          : std::nullopt);
  const std::optional<ObjectId> removed = find_removed_commit(commits);
  // The remedy keeps the commits above the one that it names, so that must be the newer.
  if (match && (!removed || std::ranges::find(commits, match->commit) <=
                                std::ranges::find(commits, *removed))) {
    throw_refusal(match->commit, "belongs to branch " + format_branch(match->branch));
  }
  if (removed) {
    throw_refusal(*removed, fmt::format("was removed from {}", format_branch(branch_.name)));
  }
}

// Beside its replayed copy, a commit would be on the branch twice, and the merge that brings it can
// undo a revert of that copy.
void OriginCheck::check_not_landed(const CommitIds& commits, uint64_t nonce) const {
  for (const ObjectId& id : commits) {
    if (const std::optional<ObjectId> landed_id = find_landed_id(id, nonce)) {
      throw Error(ErrorCode::invalid_input,
                  "a merge would land commit {0:.12} a second time; it is on {1} as {2:.12}. "
                  "Fetch, run 'git rebase -i origin/{1}', and drop each commit that has landed. "
                  "To land it too, use 'weir submit --{3}' or 'git push -o {3}'",
                  id, format_branch(branch_.name), *landed_id, wire::kReapplyOption);
    }
  }
}

absl::flat_hash_set<ObjectId> OriginCheck::list_reached_siblings() const {
  CommitIds stored_siblings;
  for (const auto& [id, siblings] : siblings_) {
    std::ranges::copy_if(
        siblings, std::back_inserter(stored_siblings),
        [&](const ObjectId& sibling) { return branch_.stored.has_commit(sibling); });
  }
  absl::flat_hash_set<ObjectId> reached_ids(stored_siblings.begin(), stored_siblings.end());
  for (const ObjectId& id : branch_.stored.list_commits(stored_siblings, {{branch_.stored_tip}})) {
    reached_ids.erase(id);
  }
  return reached_ids;
}

PathSet OriginCheck::list_reverted_paths(const ObjectId& id) const {
  PathSet paths;
  visit_commit_edits(
      branch_.stored, id, [](std::string_view /*path*/, bool /*is_directory*/) { return true; },
      [&](std::string_view path, const FileVersion& /*version*/) { paths.emplace(path); });
  erase_paths(paths, list_differing_paths(branch_.objects, paths, branch_.list_parents(id).front(),
                                          branch_.tip));
  return paths;
}

// One fix on two branches is common, and so are later edits of its files on both. A second copy
// repeats the change if the branch has reverted a file, and the submit's version of that file
// descends from the copy. A commit on top of its sibling was reapplied.
void OriginCheck::check_siblings(const CommitIds& commits, const ObjectId& base,
                                 const ObjectId& tip) const {
  const absl::flat_hash_set<ObjectId> reached_ids = list_reached_siblings();
  const auto is_reached = [&](const ObjectId& id) { return reached_ids.contains(id); };
  absl::flat_hash_map<ObjectId, PathSet> reverted_paths;
  PathSet all_paths;
  for (const ObjectId& id : commits) {
    if (const auto entry = siblings_.find(id);
        entry != siblings_.end() && std::ranges::any_of(entry->second, is_reached)) {
      const PathSet& paths = reverted_paths[id] = list_reverted_paths(id);
      all_paths.insert(paths.begin(), paths.end());
    }
  }
  if (all_paths.empty()) {
    return;
  }
  // By commit: the paths that differ from `branch_.tip` in each commit of some line from it to
  // `tip`.
  absl::flat_hash_map<ObjectId, PathSet> traced_paths;
  traced_paths[tip] = list_differing_paths(branch_.objects, all_paths, tip, base);
  for (const ObjectId& id : branch_.list_commits(tip, {branch_.stored_tip})) {
    const auto node = traced_paths.extract(id);
    if (node.empty() || node.mapped().empty()) {
      continue;
    }
    const PathSet paths = list_differing_paths(branch_.objects, node.mapped(), id, branch_.tip);
    for (const ObjectId& parent : branch_.list_parents(id)) {
      traced_paths[parent].insert(paths.begin(), paths.end());
    }
    const PathSet repeated_paths = intersect_paths(paths, reverted_paths[id]);
    for (const ObjectId& sibling : repeated_paths.empty() ? CommitIds() : siblings_.at(id)) {
      // The ancestry query is last, since its cost follows the length of both branches.
      if (is_reached(sibling) && !branch_.list_commits(sibling, {id}).empty()) {
        throw Error(ErrorCode::invalid_input,
                    "it would land commit {0:.12} a second time; it is on {1} as {2:.12}, and its "
                    "change of {3} was reverted there. Fetch, run 'git rebase -i origin/{1}', and "
                    "drop each commit that has landed. To land it too, use 'weir submit --{4}' or "
                    "'git push -o {4}'",
                    id, format_branch(branch_.name), sibling, quote_text(*repeated_paths.begin()),
                    wire::kReapplyOption);
      }
    }
  }
}

// The merge of a `git pull` has the branch's commits below its second parent. One that another
// branch still has may be merged from there.
void OriginCheck::check_merged_commits(const CommitIds& commits, CommitIds merged) const {
  if (!find_removed_commit(merged)) {
    return;
  }
  const graph::CommitList positions = branch_.stored.get_positions(merged);
  graph::CommitSet unreached(positions.begin(), positions.end());
  branch_.repository.get_branches().erase_reached_commits(branch_.snapshot, unreached);
  std::erase_if(merged, [&](const ObjectId& id) {
    return !unreached.contains(branch_.stored.get_positions({&id, 1}).front());
  });
  if (const std::optional<ObjectId> removed = find_removed_commit(merged)) {
    throw Error(ErrorCode::invalid_input,
                "a merge would land commit {:.12}, which was removed from {}. {}", *removed,
                format_branch(branch_.name), describe_remedy(commits, *removed));
  }
}

// `git rebase --onto` copies all that `refused` does not reach, also from merged sides.
std::string OriginCheck::describe_remedy(const CommitIds& commits, const ObjectId& refused) const {
  const absl::flat_hash_set<ObjectId> own_ids(commits.begin(), commits.end());
  const bool copies_only_own =
      std::ranges::all_of(branch_.list_commits(commits.front(), {refused}),
                          [&](const ObjectId& id) { return own_ids.contains(id); });
  const std::string branch = format_branch(branch_.name);
  return fmt::format(
      "Fetch, and {0}. To land it too, use 'weir submit --{1}' or 'git push -o {1}'",
      copies_only_own
          ? fmt::format("move your commits with 'git rebase --onto origin/{} {:.12}'", branch,
                        refused)
          : fmt::format("run 'git rebase -i origin/{}', keeping only your new commits", branch),
      wire::kReapplyOption);
}

std::optional<ObjectId> OriginCheck::find_removed_commit(const CommitIds& commits) const {
  if (commits.empty()) {
    return std::nullopt;
  }
  const absl::flat_hash_set<ObjectId> reached_ids = list_reached_siblings();
  const auto is_reached = [&](const ObjectId& id) { return reached_ids.contains(id); };
  // The branch had a replayed commit under another id.
  CommitIds former_ids;
  CommitIds originals;  // Of each of `former_ids`.
  for (const ObjectId& id : commits) {
    former_ids.push_back(id);
    for (const CommitCopies* relatives : {&copies_, &siblings_}) {
      // A rewound tip also reaches the commits that the branch has kept.
      if (const auto entry = relatives->find(id);
          entry != relatives->end() && std::ranges::none_of(entry->second, is_reached)) {
        std::ranges::copy(entry->second, std::back_inserter(former_ids));
      }
    }
    originals.resize(former_ids.size(), id);
  }
  const auto match = branch_.repository.get_branches().find_dropped_commit(
      branch_.snapshot, branch_.name, former_ids);
  if (!match) {
    return std::nullopt;
  }
  return originals[std::ranges::find(former_ids, match->commit) - former_ids.begin()];
}

}  // namespace weir::server
