#pragma once

#include "client/workspace/working_tree.h"

namespace weir::client {

// The last step of a checkout: updates the branch of `target`, and then HEAD. Repeating it is safe.
// A new branch gets its upstream, and ORIG_HEAD gets the old value of one that moves.
void move_head(const LocalRepository& repository, const Head& old_head,
               const CheckoutTarget& target);

}  // namespace weir::client
