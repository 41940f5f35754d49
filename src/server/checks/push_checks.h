// All checks of a push that need its objects. The replicated state machine has none, so it compares
// only the refs, and whether a lock or a rule is newer than these checks.

#pragma once

#include "server/checks/lock_check.h"

namespace weir::server {

// For one push and one thread. The arguments must outlive it.
class PushChecks {
 public:
  PushChecks(const PushContext& context, const ParsedPushOptions& options)
      : context_(context), options_(options), lock_check_(context) {}

  // Refuses what the rules, the protection of refs or the locks forbid. The caller has checked the
  // names, and that the new values exist.
  void check_updates(std::span<CheckedUpdate> updates);

  // The only check of an administrator's restoration of refs.
  void check_restorations(std::span<CheckedUpdate> updates, const git::ObjectId& undone_value) {
    lock_check_.check_restorations(updates, undone_value);
  }

  // The command for those of `updates` that are not refused, with no segments.
  replication::CommitPush make_command(std::span<const CheckedUpdate> updates) const;

 private:
  const PushContext& context_;
  const ParsedPushOptions& options_;
  LockCheck lock_check_;
};

}  // namespace weir::server
