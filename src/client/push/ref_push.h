// The ref updates of one push to the cluster.

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "git/object_id.h"

namespace weir::client {

struct PushOptions {
  bool is_atomic = false;
  std::vector<std::string> server_options;  // As `git push --push-option`.
  bool shows_messages = false;              // Of the server. Its warnings are always shown.
};

enum class PushStatus : uint8_t { pending, up_to_date, updated, rejected };

struct RefPush {
  std::string name;           // The full name on the remote.
  git::ObjectId old_id;       // Zero if the ref does not exist.
  git::ObjectId new_id;       // Zero deletes the ref.
  uint64_t refs_version = 0;  // Of the listing that gave `old_id`.
  PushStatus status = PushStatus::pending;
  std::string reason;                      // Why it was rejected.
  std::optional<git::ObjectId> landed_id;  // Of a submit, if the server has reported it.

  void reject(std::string cause) {
    status = PushStatus::rejected;
    reason = std::move(cause);
  }
};

}  // namespace weir::client
