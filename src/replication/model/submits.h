// The record of submitted commits, which makes each land once.
//
// Safety argument. A voter builds a batch from one state, and leaves out the commits that this
// state records as landed. The batch takes effect only if the branch has not changed since that
// state, and every batch that records a commit changes the branch. So no voter, however late, lands
// a commit without having seen each earlier landing.

#pragma once

#include "replication/model/commit_push.h"
#include "replication/model/submits.pb.h"

namespace weir::replication {

std::optional<proto::LandedCommit> find_landed_commit(const State& state,
                                                      RepositoryId repository_id,
                                                      const std::string& branch,
                                                      const git::ObjectId& submitted_id);

// The records of all branches for `submitted_ids`, which have one hash algorithm. For each branch
// with records it makes one seek for each of those or each of the ids, whichever are fewer.
std::vector<proto::LandedCommit> list_landed_commits(const State& state, RepositoryId repository_id,
                                                     std::span<const git::ObjectId> submitted_ids);

// The submitted commits of which `landed_id` is a replayed copy, on any branch. It misses the
// replays from below format level 5.
std::vector<git::ObjectId> list_original_commits(const State& state, RepositoryId repository_id,
                                                 const git::ObjectId& landed_id);

// The value for SubmitBatch::base_change_id.
uint64_t get_latest_change_id(const State& state, RepositoryId repository_id,
                              std::string_view branch);

// For commands: erases the records whose ref changes have expired.
void erase_expired_landed_commits(State& state, RepositoryId repository_id);

// Applies all of `steps` or none, and returns which. Each step is one submit: an update of the
// branch from the value that the previous step gave it.
struct CommitSubmits {
  static constexpr std::string_view kName = "commit_submits";
  static constexpr FormatLevel kFormatLevel = 2;

  RepositoryId repository_id = 0;
  std::vector<CommitPush> steps;
  proto::SubmitBatch batch;

  bool apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.steps, self.batch);
  }
};

}  // namespace weir::replication
