#pragma once

#include "replication/model/submits.h"
#include "server/repository/branch_index.h"
#include "server/submit/batch_branch.h"
#include "wire/submit.pb.h"

namespace weir::server {

// Puts submits on a branch one after another, in memory, and builds the command that lands them. It
// does no I/O but reading objects. For one thread.
class BatchBuilder {
 public:
  // `snapshot` has the objects of every submit. The references must outlive the builder.
  BatchBuilder(Repository& repository, const Snapshot& snapshot, const std::string& branch,
               bool needs_exact_lock_fence);

  // The result holds once get_command() has taken effect, or if that has no steps. After an
  // exception, the command is as it was.
  proto::SubmitResult add_submit(const proto::SubmitRequest& request);

  // False after the replay of a merge. `BatchBranch::stored_tip` does not reach the merged commits,
  // so a later submit would take them for new.
  bool can_add_submit() const { return !has_replayed_merge_; }

  // It lacks the segments of get_objects().
  replication::CommitSubmits& get_command() { return command_; }
  const git::ObjectOverlay& get_objects() const { return branch_.objects; }

 private:
  // These throw invalid_input or limit_exceeded with the reason for a refusal.
  proto::SubmitResult land_submit(const proto::SubmitRequest& request);
  // These take the result of OriginCheck::list_unlanded_commits().
  CommitIds list_merged_commits(const CommitIds& commits) const;  // Those that the branch lacks.
  void check_replayable(const CommitIds& commits) const;
  void check_merge(const git::ObjectId& merge, const git::ObjectId& base,
                   const CommitIds& replayed_commits) const;
  // Returns the new id of each of `commits`.
  CommitIds replay_commits(const CommitIds& commits, git::ObjectOverlay& objects) const;
  // The rule portable-paths, for the commit `landed_tip` in `objects`.
  void check_landed_paths(const git::ObjectOverlay& objects, const git::ObjectId& landed_tip,
                          const CommitIds& new_commits) const;
  // Checks the change from `base` to the request's tip against the rules and the locks.
  replication::CommitPush make_step(const proto::SubmitRequest& request,
                                    const git::ObjectId& base) const;

  void record_landing(const git::ObjectId& submitted_id, const git::ObjectId& landed_id,
                      uint64_t nonce);

  BatchBranch branch_;
  const bool needs_exact_lock_fence_;
  const proto::RuleSet rules_;
  replication::CommitSubmits command_;
  bool has_replayed_merge_ = false;
};

}  // namespace weir::server
