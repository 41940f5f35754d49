#pragma once

#include <array>

#include "replication/model/locks.h"
#include "replication/model/segments.h"

namespace weir::replication {

// The first of these that is pushed becomes the default branch, unless the repository has one.
inline constexpr std::array<std::string_view, 2> kAdoptedBranchNames = {"refs/heads/main",
                                                                        "refs/heads/master"};

struct RefUpdate {
  std::string name;
  git::ObjectId old_value;                    // Zero if the ref must not exist.
  git::ObjectId new_value;                    // Zero deletes the ref.
  std::optional<git::ObjectId> peeled_value;  // Required when new_value is an annotated tag.

  static auto get_fields(auto& self) {
    return std::tie(self.name, self.old_value, self.new_value, self.peeled_value);
  }
};

struct RefRejection {
  uint64_t update_index = 0;  // Into UpdateRefs::updates.
  std::string reason;         // One line for the user.

  static auto get_fields(auto& self) { return std::tie(self.update_index, self.reason); }
};

// What the copies of a push share, if its sender may repeat it. Both fields are zero otherwise.
struct PushIdentity {
  uint64_t nonce = 0;
  uint64_t min_change_id = 0;  // Every RefChangeRecord from before the push began has a lower id.

  static auto get_fields(auto& self) { return std::tie(self.nonce, self.min_change_id); }
};

struct UpdateRefsResult {
  // Nothing changed because the repository does not accept `epoch`. Wait until it is not sweeping,
  // verify again under its new epoch, and submit again.
  bool is_epoch_stale = false;
  // Nothing changed because of a lock or a rule that is newer than the checks. Check again.
  bool is_check_outdated = false;
  // In ascending update_index. Every update that is not listed has taken effect.
  std::vector<RefRejection> rejections;

  static auto get_fields(auto& self) {
    return std::tie(self.is_epoch_stale, self.is_check_outdated, self.rejections);
  }
};

// The transaction of one push: compare-and-swap on each ref, plus the segments that the new values
// need. The submitter has validated the ref names and the objects, and has stored the segments on a
// majority of the voters.
//
// An update that was sent before (model/resent_pushes.h) succeeds and changes nothing. The segments
// join the catalog only if a ref changes, or if `updates` is empty. Naming one ref twice throws
// invalid_input.
struct UpdateRefs {
  static constexpr std::string_view kName = "update_refs";

  RepositoryId repository_id = 0;
  Epoch epoch = 0;  // The repository's epoch before the submitter began to verify.
  std::vector<RefUpdate> updates;
  bool is_atomic = false;  // One rejection rejects all updates.
  std::vector<SegmentRecord> segments;
  std::string author;  // The authenticated identity.
  uint64_t unix_time = 0;
  LockFence lock_fence;
  std::vector<uint64_t> released_lock_ids;  // Released only if no update is rejected.
  PushIdentity push;

  UpdateRefsResult apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.epoch, self.updates, self.is_atomic, self.segments,
                    self.author, self.unix_time, self.lock_fence, self.released_lock_ids,
                    self.push);
  }
};

// Those of `updates` that a push which is not atomic would have rejected in `state`, a copy that it
// modifies. Naming one ref twice throws invalid_input.
std::vector<RefRejection> predict_rejections(State state, const RepositoryRecord& repository,
                                             std::vector<RefUpdate> updates);

}  // namespace weir::replication
