// Tells each host from which other hosts to get each piece. It does no I/O.
//
// The hosts of one site that claim a piece form a tree, whose root gets it from a node. A host's
// sources are always earlier claimants, so hosts never wait for each other in a cycle.
//
// A small transfer costs less than a few TLS handshakes do. So its pieces come from as few hosts as
// possible: from those to which the claimant is connected, or else from its parent in a plain tree.
//
// In a bulk transfer, such a tree would have a few hosts send several copies and the rest none. So
// each piece is hashed to one of kStripeCount *stripes*, and claimants take turns to be *interior*
// in each. An interior host serves the hosts between itself and the next interior one, and a few
// later interior hosts. A host then sends about as much as it receives.

#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "platform/random.h"
#include "wire/swarm.h"

namespace weir::server {

// Thread-safe. Its state is a hint: losing it costs one more copy of each piece from the nodes.
class SwarmTracker {
 public:
  static constexpr size_t kStripeCount = 4;

  // Past `max_claim_count` claims of one piece by one host, the oldest trees are forgotten.
  explicit SwarmTracker(size_t max_claim_count = 2'000'000) : max_claim_count_(max_claim_count) {}

  // Sets `hosts` and `sources` in the result. A repeated claim gets the same parent.
  wire::proto::ClaimResponse claim_pieces(uint64_t repository_id,
                                          const wire::proto::ClaimRequest& request,
                                          Clock::time_point now);

 private:
  struct Host {
    wire::proto::Host description;
    uint64_t hash = 0;
  };

  struct Claim {
    std::shared_ptr<const Host> host;
    uint32_t parent_index = 0;  // The root has none.
    uint32_t depth = 0;
    uint32_t child_count = 0;
  };

  struct Tree {
    // Returns the index of the first of `host_hashes` that can take another child.
    std::optional<size_t> find_free_parent(const std::vector<uint64_t>& host_hashes) const;
    void add_claim(std::shared_ptr<const Host> host, size_t parent_index);

    std::vector<Claim> claims;  // In order of arrival.
    absl::flat_hash_map<uint64_t, uint32_t> indexes_by_host_hash;
  };

  // A fingerprint of the repository, the site and the piece. A collision costs a timeout.
  using TreeKey = uint64_t;

  uint64_t hash_host(const wire::proto::Host& host) const;
  void erase_old_trees(Clock::time_point now);

  const size_t max_claim_count_;
  const uint64_t seed_ = generate_nonce();
  std::mutex mutex_;
  absl::flat_hash_map<TreeKey, Tree> trees_;
  std::deque<std::pair<Clock::time_point, TreeKey>> creations_;
  size_t claim_count_ = 0;
};

}  // namespace weir::server
