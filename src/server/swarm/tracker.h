// Tells each host from which other hosts to get each piece. It does no I/O.
//
// The hosts of one site that claim a piece form a tree, whose root gets it from a node. A host's
// sources are always earlier claimants, so hosts never wait for each other in a cycle.
//
// A small transfer costs less than a few TLS handshakes do. So its pieces come from as few hosts as
// possible: from those to which the claimant is connected, or else from its parent in a plain tree.
//
// In a bulk transfer, such a tree would have a few hosts send several copies and the rest none. So
// the pieces are dealt to kStripeCount *stripes*, and claimants take turns to be *interior*
// in each. An interior host serves the hosts between itself and the next interior one, and a few
// later interior hosts. A host then sends about as much as it receives. It keeps its parent in a
// stripe for every piece that this parent has claimed, so it needs few connections even if its
// pieces belong to many different trees.

#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <mutex>

#include "platform/random.h"
#include "wire/swarm.h"

namespace weir::server {

// Thread-safe. Its state is a hint: losing it costs one more copy of each piece from the nodes.
class SwarmTracker {
 public:
  static constexpr size_t kStripeCount = 4;

  struct Options {
    // Past this many claims of one piece by one host, the oldest trees are forgotten.
    size_t max_claim_count = 2'000'000;
    uint64_t seed = generate_nonce();  // Of the hashes, so that no client can cause collisions.
  };

  SwarmTracker() : SwarmTracker(Options()) {}
  explicit SwarmTracker(const Options& options)
      : max_claim_count_(options.max_claim_count), seed_(options.seed) {}

  // Sets `hosts`, `sources` and `stripe_parents`. A repeated claim gets the same parent.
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
    std::optional<size_t> find_index(uint64_t host_hash) const;
    // Returns the index of the first of `host_hashes` that can take another child.
    std::optional<size_t> find_free_parent(const std::vector<uint64_t>& host_hashes,
                                           uint32_t max_depth) const;
    // Returns the indexes of the sources of the claim at `index`, its parent first.
    std::vector<size_t> list_sources(size_t index,
                                     const std::vector<uint64_t>& connected_hashes) const;
    void add_claim(std::shared_ptr<const Host> host, size_t parent_index);

    size_t stripe = 0;
    std::vector<Claim> claims;  // In order of arrival.
    absl::flat_hash_map<uint64_t, uint32_t> indexes_by_host_hash;
  };

  // A fingerprint of the repository, the site and the piece. A collision costs a timeout.
  using TreeKey = uint64_t;

  // What one claim has decided so far.
  struct Claimant {
    std::shared_ptr<const Host> host;
    bool is_bulk = false;
    std::array<Host, kStripeCount> stripe_parents;  // The hash is zero where it has none.
    std::vector<uint64_t> connected_hashes;         // Includes its parents.
  };

  Claimant make_claimant(const wire::proto::ClaimRequest& request) const;
  // `tree` is not empty.
  static size_t choose_parent(const Tree& tree, Claimant& claimant);
  uint64_t hash_host(const wire::proto::Host& host) const;
  void erase_old_trees(Clock::time_point now);

  const size_t max_claim_count_;
  const uint64_t seed_;
  std::mutex mutex_;
  absl::flat_hash_map<TreeKey, Tree> trees_;
  std::deque<std::pair<Clock::time_point, TreeKey>> creations_;
  size_t claim_count_ = 0;
  size_t created_count_ = 0;  // Of trees.
};

}  // namespace weir::server
