// The request for a plan of the trees or blobs that differ between two trees.

#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "wire/history.h"

namespace weir::wire {

struct CheckoutRequest {
  git::ObjectId target_tree;
  std::optional<git::ObjectId> base_tree;  // The tree that is checked out now.
  // The directories of a cone-mode profile, as "a/b". Unset selects the whole tree.
  std::optional<std::vector<std::string>> cone_directories;
  // Whether a blob may travel as a delta against the blob at the same path in `base_tree`.
  bool allows_deltas = true;

  static auto get_fields(auto& self) {
    return std::tie(self.target_tree, self.base_tree, self.cone_directories, self.allows_deltas);
  }
  Bytes encode() const;
  static CheckoutRequest decode(ByteView message);
  bool operator==(const CheckoutRequest&) const = default;
};

}  // namespace weir::wire
