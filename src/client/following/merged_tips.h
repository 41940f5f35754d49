#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/transport/remote.h"

namespace weir::client {

// Asks the cluster which commits lie below a shallow workspace's boundary, as most merged branches
// do. It remembers the answers of the previous round. Not thread-safe.
class MergedTips {
 public:
  // `boundary` has the shallow commits that HEAD reaches. It is empty in a full history.
  void start_round(const std::vector<git::ObjectId>& boundary);
  // Past `max_request_count` requests in this round, an unknown `tip` counts as not merged.
  bool is_merged(Remote& remote, const git::ObjectId& tip, size_t max_request_count);

 private:
  std::vector<git::ObjectId> boundary_;
  absl::flat_hash_map<git::ObjectId, bool> old_answers_;
  absl::flat_hash_map<git::ObjectId, bool> answers_;
  size_t request_count_ = 0;
};

}  // namespace weir::client
