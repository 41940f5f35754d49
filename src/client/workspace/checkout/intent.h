// The intent log of a checkout: .git/weir-checkout (docs/internals/workspace-format.md).

#pragma once

#include "client/store/local_repository.h"
#include "client/workspace/sparse/selection.h"

namespace weir::client {

// Enough to plan the same checkout again.
struct CheckoutIntent {
  Head old_head;
  Head new_head;                             // Its commit is set.
  std::optional<git::ObjectId> branch_base;  // The value of the new branch before the checkout.
  SparseState sparse;
  bool changes_sparse_state = false;
  bool is_forced = false;
  bool is_abandoned = false;  // The checkout cannot be completed, and is to be undone.
  // The sorted paths at which the user's own file had the new content. An undo leaves them.
  std::vector<std::string> adopted_paths;
  // Of the index file that a forced checkout of real files discards. Any other index is either
  // that checkout's own or has later work, so recovery does not discard it.
  std::optional<uint64_t> old_index_checksum;

  Bytes encode() const;
  // Throws corruption.
  static CheckoutIntent decode(ByteView data);

  bool operator==(const CheckoutIntent&) const = default;
};

// These are atomic and durable.
void write_intent(const GitDirectory& directory, const CheckoutIntent& intent);
void remove_intent(const GitDirectory& directory);

std::optional<CheckoutIntent> read_intent(const GitDirectory& directory);

// The value for CheckoutIntent::old_index_checksum. Zero if the index file is absent.
uint64_t compute_index_checksum(const LocalRepository& repository);

}  // namespace weir::client
