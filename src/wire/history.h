// Messages that transfer history: a plan, then the slices that it names.

#pragma once

#include <vector>

#include "git/object_id.h"

namespace weir::wire {

struct HistoryRequest {
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;
  std::vector<git::ObjectId> wants;
  // Objects whose history the client holds. The server ignores those that it does not know.
  std::vector<git::ObjectId> haves;
  std::string filter = "blob:none";  // A Git filter spec. Empty selects every object.

  Bytes encode() const;
  static HistoryRequest decode(ByteView message);
  bool operator==(const HistoryRequest&) const = default;
};

// A slice is a run of Git pack entries in which every delta is an OFS_DELTA on an earlier entry.
struct HistorySlice {
  Bytes key;  // Opaque to clients. Any node rebuilds the slice from it.
  uint64_t object_count = 0;
  uint64_t estimated_bytes = 0;
  bool holds_blobs = false;  // A slice holds only blobs, or none.

  bool operator==(const HistorySlice&) const = default;
};

struct LargeBlob {
  git::ObjectId id;
  uint64_t size = 0;

  bool operator==(const LargeBlob&) const = default;
};

// Each selected object is in exactly one slice, or in `large_blobs`.
struct HistoryPlan {
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;
  std::vector<HistorySlice> slices;
  std::vector<LargeBlob> large_blobs;

  Bytes encode() const;
  static HistoryPlan decode(ByteView message);
  bool operator==(const HistoryPlan&) const = default;
};

}  // namespace weir::wire
