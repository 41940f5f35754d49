#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/checks/push_context.h"

namespace weir::server {

// The commits that some updates publish: those that no ref with a given prefix reaches yet. A
// stored commit can be among them, since it may have come with an update that was refused.
//
// Reading all refs is slow, so at first the set leaves out only what the default branch and the
// updated refs reach. erase_published() makes it exact. For one thread.
class NewCommits {
 public:
  // `context` must outlive it. `published_prefix` must cover every branch.
  NewCommits(const PushContext& context, UpdateList updates, std::string_view published_prefix);

  bool contains(const git::ObjectId& id) const { return parents_.contains(id); }
  // Of a member. It is zero for a root commit.
  git::ObjectId get_first_parent(const git::ObjectId& id) const {
    return parents_.at(id).empty() ? git::ObjectId(id.get_algorithm()) : parents_.at(id).front();
  }
  void erase_published();

  // Refuses each update that publishes a commit for which `check_commit` returns a reason.
  void refuse_violations(absl::FunctionRef<std::string(const git::ObjectId&)> check_commit);

  // The nearest commits outside the set that `tip` reaches, that of the first parents first.
  std::vector<git::ObjectId> list_boundary(const git::ObjectId& tip) const;
  // The nearest stored commits that `tip` reaches.
  std::vector<git::ObjectId> list_stored_tips(const git::ObjectId& tip) const;
  // The members that `tip` reaches and that are not stored.
  std::vector<git::ObjectId> list_unstored_members(const git::ObjectId& tip) const;

 private:
  using IdList = std::vector<git::ObjectId>;

  struct Walk {
    IdList members;
    IdList boundary;
  };

  // Adds what `tips` reach before the commits that `is_boundary` accepts, and returns those.
  IdList add_commits(IdList tips, absl::FunctionRef<bool(const git::ObjectId&)> is_boundary);
  void add_stored_commits();
  Walk walk_members(const git::ObjectId& tip, bool stops_at_stored_commits) const;

  const PushContext& context_;
  const UpdateList updates_;
  const std::string_view published_prefix_;
  absl::flat_hash_map<git::ObjectId, IdList> parents_;  // Of each member.
  IdList published_tips_;
  IdList stored_tips_;  // The nearest stored commits of the updates.
  IdList stored_members_;
  bool is_exact_ = false;
};

}  // namespace weir::server
