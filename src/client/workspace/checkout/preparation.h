// The steps that checkouts of real and of virtual files share.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/checkout/move_head.h"

namespace weir::client {

struct PreparedCheckout {
  CheckoutIntent intent;
  git::ObjectId tree;
  git::SparseProfile old_cone;
  Bytes sparse_settings;  // A result of read_sparse_settings().
};

// Checks the state, and resolves the selection.
PreparedCheckout prepare_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                                  const CheckoutTarget& target,
                                  const std::optional<Selection>& selection, bool is_forced);

// Returns bytes that every `git sparse-checkout` command that has an effect changes.
Bytes read_sparse_settings(const GitDirectory& directory);

// Stock Git may run during the download. This throws conflict if it has changed anything that
// prepare_checkout() has read or checked. The caller holds Git's index lock.
void check_state_unchanged(const LocalRepository& repository, const CheckoutIntent& intent,
                           ByteView sparse_settings);

// False if the user has moved HEAD or the branch with stock Git since an interruption.
bool is_intent_current(const LocalRepository& repository, const CheckoutIntent& intent);

// Throws conflict. `formatted_paths` is a result of format_list().
[[noreturn]] void refuse_to_overwrite(std::string_view formatted_paths);

}  // namespace weir::client
