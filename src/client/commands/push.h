// Git decides what a push means: the remote, the refs, the hooks and the submodules. The remote
// helper then sends the objects (remote_helper/push_bridge.h).

#pragma once

#include "client/push/push_exchange.h"

namespace weir::client {

struct PushCommand {
  // Optionally the name of a remote, then refspecs. Without a refspec Git's configuration decides,
  // and the default is the current branch under its own name.
  std::vector<std::string> arguments;
  bool deletes = false;  // Each refspec is the name of a ref to delete.
  bool is_forced = false;
  // Forces an update only if the ref still has the value of its remote-tracking ref.
  bool has_lease = false;
  bool sets_upstream = false;
  bool skips_hook = false;
  bool skips_tags = false;         // Overrides push.followTags.
  bool always_sends_refs = false;  // Reads push.recurseSubmodules=only as check.
  bool shows_progress = false;
  PushOptions options;
};

enum class RefOutcome : uint8_t { created, updated, deleted, unchanged, rejected };

struct PushedRef {
  std::string name;  // The full name on the remote.
  RefOutcome outcome = RefOutcome::unchanged;
  // Unset if the ref is absent, and for an update that did not go through the helper.
  std::optional<git::ObjectId> old_id;
  std::optional<git::ObjectId> new_id;
  std::string reason;  // Why it was rejected.
};

struct PushSummary {
  std::vector<PushedRef> refs;  // For each URL of the remote in turn.
  PushReport report;
};

// A rejected ref is a result and not an exception. Git's and the hooks' messages go to standard
// error.
PushSummary push(const LocalRepository& repository, const PushCommand& command);

}  // namespace weir::client
