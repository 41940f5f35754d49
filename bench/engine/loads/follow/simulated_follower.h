#pragma once

#include "bench/engine/target/deployment.h"
#include "bench/engine/target/source_repository.h"
#include "client/following/follow_schedule.h"
#include "client/following/followed_refs.h"

namespace weir::bench {

// Makes the requests of a real follower of the default branch, on connections of its own, and
// hashes every object. It stores nothing: the source repository stands in for its objects.
// Not thread-safe.
class SimulatedFollower {
 public:
  // Its workspace is at `head`, and it has already followed `tip`. `source` and `profile` must
  // outlive it.
  SimulatedFollower(const SourceRepository& source, client::Remote remote,
                    const git::SparseProfile& profile, const git::ObjectId& head,
                    const git::ObjectId& tip);

  const git::ObjectId& get_tip() const { return tip_; }

  // Throws corruption if an answer is wrong.
  void run_round();

 private:
  void fetch_history(const git::ObjectId& tip);
  void fetch_blobs(const git::ObjectId& tip);

  const SourceRepository& source_;
  client::Remote remote_;
  const git::SparseProfile& profile_;
  const git::ObjectId head_;
  client::FollowedRefLister lister_{{"HEAD"}};
  client::FollowSchedule schedule_;
  git::ObjectId tip_;
};

}  // namespace weir::bench
