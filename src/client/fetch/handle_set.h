#pragma once

#include <absl/container/flat_hash_set.h>

#include "git/object_id.h"

namespace weir::client {

// The hash and the equality of a HandleSet.
template <typename Handle, typename GetId>
struct HandleComparison {
  using is_transparent = void;

  size_t operator()(const auto& key) const { return absl::HashOf(resolve_id(key)); }
  bool operator()(const auto& left, const auto& right) const {
    return resolve_id(left) == resolve_id(right);
  }
  git::ObjectId resolve_id(const git::ObjectId& id) const { return id; }
  const git::ObjectId& resolve_id(Handle handle) const { return get_id(handle); }

  GetId get_id;
};

// A set of indexes or pointers with distinct object ids, which `GetId` returns. It is searched by
// id, and takes a fifth of the memory of a map that holds copies of the ids.
template <typename Handle, typename GetId>
using HandleSet =
    absl::flat_hash_set<Handle, HandleComparison<Handle, GetId>, HandleComparison<Handle, GetId>>;

}  // namespace weir::client
