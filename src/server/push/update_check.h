// The checks of ref updates that need the objects. The replicated state machine has no objects, so
// it checks only what depends on the refs.

#pragma once

#include "server/locks/push_lock_check.h"
#include "server/push/push_service.h"

namespace weir::server {

// The updates of a push, divided into those to submit and those that are refused beforehand.
struct CheckedUpdates {
  std::vector<replication::RefUpdate> accepted;  // With their peeled values.
  std::vector<size_t> accepted_indexes;          // Of each of `accepted` in the push.
  std::vector<replication::RefRejection> rejections;

  // Returns `rejections` and `later_rejections`, whose indexes are into `accepted`, in push order.
  std::vector<replication::RefRejection> merge_rejections(
      const std::vector<replication::RefRejection>& later_rejections) const;
};

// Refuses an invalid ref name, a missing object, a branch that does not name a commit, a
// force-push or deletion of a ref that `refs` protects, and what `lock_check` refuses. In an atomic
// push, one refusal refuses every update.
CheckedUpdates check_updates(const PushRequest& request, const storage::IngestedPack& pack,
                             const RefSnapshot& refs, PushLockCheck& lock_check);

}  // namespace weir::server
