#pragma once

#include <span>

#include "client/store/flush_marker.h"
#include "client/store/local_repository.h"
#include "client/workspace/files/untracked_files.h"
#include "client/workspace/sparse/selection.h"

namespace weir::client {

struct CheckoutTarget {
  Head head;  // Its commit is set.
  // The value that the branch of `head` has now. Unset if it is new, or if HEAD is to be detached.
  std::optional<git::ObjectId> branch_base;
};

struct CheckoutOptions {
  // Unset keeps the current selection, whose named profiles are read again from the commit.
  std::optional<Selection> selection;
  // Discards edits, staged changes, index flags, stopped operations and the
  // untracked files that are in the way.
  bool is_forced = false;
  CleanMode clean_mode = CleanMode::none;  // Any other needs `is_forced`.
  FlushMode flush_mode = FlushMode::wait;  // Any other needs a FlushMarker. A mount ignores it.
  // The result of read_dirty_bytes() when the command began. Unset reads it at the checkout.
  std::optional<uint64_t> initial_dirty_bytes;
  // No other program uses the directory, as the hidden one of a clone, so no save is protected.
  bool is_private = false;
  // If set, a mount that is not forced frees its copies of the unmodified files of at least this
  // size. Real files ignore it.
  std::optional<uint64_t> min_released_bytes;
};

struct CheckoutResult {
  Head old_head;
  Head new_head;
  SparseState sparse;
  uint64_t written_count = 0;
  uint64_t removed_count = 0;
  uint64_t fetched_blob_count = 0;
  uint64_t released_bytes = 0;  // See CheckoutOptions::min_released_bytes.
  // If the checkout has cleaned: at least the gitlinks whose directories have files.
  std::vector<std::string> gitlink_paths;
};

// The files of a workspace, real or virtual, with the index that describes them. It runs no hooks
// and does not enter submodules. The caller holds the WorkspaceLock. Not thread-safe.
class WorkingTree {
 public:
  virtual ~WorkingTree() = default;

  // Moves the files, the index and HEAD to `target`, durably. Unless it is forced, it throws
  // conflict, naming the paths and with nothing changed, if local work would be lost. A forced
  // checkout needs no earlier call of complete_interrupted_checkout().
  virtual CheckoutResult check_out(const CheckoutTarget& target,
                                   const CheckoutOptions& options) = 0;

  // Does nothing unless a process was killed, or failed, in the middle of check_out().
  virtual void complete_interrupted_checkout() = 0;
};

}  // namespace weir::client
