#pragma once

#include <absl/container/flat_hash_map.h>

#include "bench/engine/clients/smart_http.h"
#include "bench/engine/target/deployment.h"
#include "bench/engine/target/source_repository.h"
#include "util/clock.h"

namespace weir::bench {

inline const std::string kTrunkBranch = "trunk";

// Evenly spaced first-parent commits of the source, as values of one branch on the cluster. A
// position counts them from the oldest. Thread-safe.
class Trunk {
 public:
  // It ends before the source's HEAD, which is the large merge of a generated repository. The
  // arguments must outlive it.
  Trunk(const SourceRepository& source, const Deployment& deployment, size_t commits_per_push);

  size_t get_commit_count() const { return commits_.size(); }
  const git::ObjectId& get_commit(size_t position) const { return commits_.at(position); }
  // Throws corruption if `commit` is not on the trunk.
  size_t get_position(const git::ObjectId& commit) const;

  void push_commit(size_t position) const;

  // Reads the branch through `client`, and records the arrival of the commits that are new. Returns
  // nullopt if the branch does not exist.
  std::optional<size_t> poll_position(SmartHttpClient& client);
  // When poll_position() first saw `position` or a later one. It is now, if that has not happened.
  Clock::time_point get_arrival_time(size_t position) const;

 private:
  const SourceRepository& source_;
  const Deployment& deployment_;
  std::vector<git::ObjectId> commits_;
  absl::flat_hash_map<git::ObjectId, size_t> positions_;

  mutable std::mutex mutex_;
  std::vector<Clock::time_point> arrival_times_;  // By position.
};

}  // namespace weir::bench
