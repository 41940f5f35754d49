// Decides whether this node's site is offline, and for how long it may then serve reads.
//
// Safety argument. An offline node passes no barrier, so it serves no ref, lock or write, and calls
// no object unknown. Only the check of tokens is relaxed: it uses the applied state, which includes
// every revocation from before the last barrier, until the site's duration has passed since that
// barrier began. After a restart the age comes from the wall clock, and the stored state must have
// reached that barrier's position.

#pragma once

#include "platform/age_timer.h"
#include "replication/replica.h"
#include "server/sites/node_sites.h"
#include "server/sites/quorum_contact.pb.h"

namespace weir::server {

// Returns the age of a stored `contact`, or nullopt if it proves nothing: the state or the clock
// has gone back since.
std::optional<Milliseconds> find_contact_age(const proto::QuorumContact& contact,
                                             replication::Sequence applied_sequence,
                                             int64_t own_unix_time);

// A node that is in a site is *offline* from a barrier that has failed for 5 s until the next one
// that succeeds. Meanwhile the replica refuses other barriers at once. Thread-safe.
class OfflineMonitor {
 public:
  // The arguments must outlive it.
  OfflineMonitor(replication::Replica& replica, const NodeSites& sites);

  // Returns nullopt unless the node is offline.
  std::optional<Milliseconds> find_offline_duration() const;

  // If the node is offline and may serve reads, returns the time at which a token must have been
  // valid. In a site with offline reads, it first waits for the next result of a barrier.
  std::optional<int64_t> wait_for_offline_read_time();

 private:
  struct Contact {
    proto::QuorumContact record;
    Milliseconds initial_age{0};
    AgeTimer timer;

    Milliseconds get_age() const { return initial_age + timer.get_age(); }
  };

  std::optional<Contact> load_contact() const;
  void check_quorum(const std::stop_token& stop_token);
  // Takes a barrier, and records it if it succeeds.
  bool is_quorum_lost(const proto::Site& site);
  void set_offline(const proto::Site* site);  // Null means online.

  replication::Replica& replica_;
  const NodeSites& sites_;
  const Path contact_path_;
  const AgeTimer start_timer_;

  mutable std::mutex mutex_;  // Guards the three fields below.
  std::optional<Contact> contact_;
  bool is_offline_ = false;
  uint64_t check_count_ = 0;
  std::condition_variable checked_;

  PeriodicTask task_;
};

}  // namespace weir::server
