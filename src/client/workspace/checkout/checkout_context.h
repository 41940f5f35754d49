#pragma once

#include "client/workspace/files/working_directory.h"

namespace weir::client {

// What happens to a file that differs from the index and is in the way.
enum class LocalWorkPolicy : uint8_t {
  protect,
  // An earlier attempt at the same changes was interrupted, so a file that holds part of its new
  // content is no local work.
  recover,
  // As `recover`, but the interrupted attempt made the reverse changes.
  undo,
  discard,
};

// What the inspection and the update of the working tree share. Thread-safe.
struct CheckoutContext {
  const WorkingDirectory& tree;
  const Attributes old_attributes;  // Describe the files that are checked out now.
  const Attributes new_attributes;
  const LocalWorkPolicy policy;
  const bool may_recover_online;                 // The user has chosen not to keep blobs.
  const bool is_private;                         // No other program uses the directory.
  const bool removes_untracked_files;            // Afterwards, with the nested repositories.
  const std::optional<git::ObjectId> head_tree;  // Of the old commit, to which an undo returns.

  bool protects_saves() const { return policy != LocalWorkPolicy::discard && !is_private; }
  bool follows_interruption() const {
    return policy == LocalWorkPolicy::recover || policy == LocalWorkPolicy::undo;
  }
};

}  // namespace weir::client
