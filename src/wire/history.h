// Messages that transfer history: a plan, then the slices that it names.

#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "git/object_id.h"

namespace weir::wire {

// Limits a fetch into a shallow clone.
struct ShallowRequest {
  std::vector<git::ObjectId> boundary;  // The client's commits that count as having no parents.
  // Selects this many commits from each want on. Zero selects every commit that no base reaches.
  uint32_t depth = 0;
  std::vector<git::ObjectId> bases;
  // In place of `depth`, selects the commits that connect the wants to the haves if they are few.
  bool prefers_connection = false;

  bool operator==(const ShallowRequest&) const = default;
};

struct BoundaryChange {
  std::vector<git::ObjectId> added;    // Commits that are sent without their parents.
  std::vector<git::ObjectId> removed;  // Commits of the boundary whose parents are sent.

  bool operator==(const BoundaryChange&) const = default;
};

struct HistoryRequest {
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;
  std::vector<git::ObjectId> wants;
  // Objects whose history the client holds. The server ignores those that it does not know.
  std::vector<git::ObjectId> haves;
  std::string filter = "blob:none";       // A Git filter spec. Empty selects every object.
  bool reserved_flag = false;             // Ignored. A node of release 0.5.0 needs it to be false.
  std::optional<ShallowRequest> shallow;  // Follows the positional fields.

  static auto get_fields(auto& self) {
    return std::tie(self.algorithm, self.wants, self.haves, self.filter, self.reserved_flag);
  }
  Bytes encode() const;
  static HistoryRequest decode(ByteView message);
  bool operator==(const HistoryRequest&) const = default;
};

// The values are sent.
enum class SliceKind : uint8_t {
  history = 0,  // Commits, trees and tags.
  commits = 1,  // In a plan that has such slices, no other slice has a commit.
  blobs = 2,
};

// A run of Git pack entries, in which a delta is an OFS_DELTA on an earlier one.
struct HistorySlice {
  Bytes key;  // Opaque to clients. Any node rebuilds the slice from it.
  uint64_t object_count = 0;
  uint64_t estimated_bytes = 0;
  SliceKind kind = SliceKind::history;

  static auto get_fields(auto& self) {
    return std::tie(self.key, self.object_count, self.estimated_bytes, self.kind);
  }
  bool operator==(const HistorySlice&) const = default;
};

struct LargeBlob {
  git::ObjectId id;
  uint64_t size = 0;

  static auto get_fields(auto& self) { return std::tie(self.id, self.size); }
  bool operator==(const LargeBlob&) const = default;
};

// Each selected object is in exactly one slice, in `large_blobs`, or built by `tree_bundles`.
struct HistoryPlan {
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;
  std::vector<HistorySlice> slices;
  std::vector<LargeBlob> large_blobs;
  std::optional<BoundaryChange> boundary_change;  // Appended if the request is shallow.
  // An encoded BundlePlan of trees, or empty. Its bases are trees of the haves or of the slices.
  // It is appended if it is not empty, after a boundary change, which may then be empty.
  Bytes tree_bundles;

  static auto get_fields(auto& self) {
    return std::tie(self.algorithm, self.slices, self.large_blobs);
  }
  Bytes encode() const;
  static HistoryPlan decode(ByteView message);
  bool operator==(const HistoryPlan&) const = default;
};

}  // namespace weir::wire
