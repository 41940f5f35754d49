#include "server/swarm/tracker.h"

#include <algorithm>

namespace weir::server {
namespace {

// A host serves for as long as its credential lasts, which it got with its claim.
constexpr Clock::duration kTreeLifetime = wire::kCredentialLifetime - std::chrono::minutes(1);
constexpr size_t kStripeCount = SwarmTracker::kStripeCount;
constexpr size_t kInteriorChildCount = 3;
constexpr size_t kPlainChildCount = 4;
// The limits within which an existing connection decides the parent.
constexpr uint32_t kMaxChildCount = 8;
constexpr uint32_t kMaxDepth = 10;
// With a fifth of the hosts lost, under 1% of the pieces then have no source left.
constexpr size_t kAlternateCount = 2;
// A tree costs about as much memory as this many claims.
constexpr size_t kClaimsPerTree = 3;

// Positions are in order of arrival. `stripe` is also the first interior position.
size_t get_striped_parent(size_t position, size_t stripe) {
  if (position <= stripe) {
    return position - 1;
  }
  const size_t rank = (position - stripe) / kStripeCount;
  const bool is_interior = position % kStripeCount == stripe;
  return stripe + kStripeCount * (is_interior ? (rank - 1) / kInteriorChildCount : rank);
}

// The alternates are pseudo-random, so that the children of a lost host spread over the swarm. They
// tend to be the same for all of a host's pieces, which saves connections. They come from the later
// half: the first hosts have every piece first, and would attract all whose parents lag.
std::vector<size_t> list_sources(size_t position, size_t parent, uint64_t seed) {
  if (position == 0) {
    return {};
  }
  std::vector<size_t> sources = {parent};
  const size_t source_count = std::min(position, 1 + kAlternateCount);
  const size_t candidate_count = std::max(source_count, position / 2);
  for (size_t draw = 0; sources.size() < source_count; ++draw) {
    const size_t alternate =
        position - 1 - compute_checksum(std::to_string(draw), seed) % candidate_count;
    if (std::ranges::count(sources, alternate) == 0) {
      sources.push_back(alternate);
    }
  }
  return sources;
}

}  // namespace

wire::proto::ClaimResponse SwarmTracker::claim_pieces(uint64_t repository_id,
                                                      const wire::proto::ClaimRequest& request,
                                                      Clock::time_point now) {
  const auto host = std::make_shared<const Host>(Host{request.host(), hash_host(request.host())});
  std::vector<uint64_t> connected_hashes;
  for (const wire::proto::Host& connected_host : request.connected_hosts()) {
    connected_hashes.push_back(hash_host(connected_host));
  }
  const uint64_t swarm_hash = compute_checksum(
      request.site(), seed_ + (2 * repository_id) + (request.is_declared_site() ? 1 : 0));
  wire::proto::ClaimResponse response;
  absl::flat_hash_map<uint64_t, int> response_indexes_by_hash;

  const std::scoped_lock lock(mutex_);
  erase_old_trees(now);
  for (const Bytes& piece_id : request.piece_ids()) {
    const TreeKey key = compute_checksum(piece_id, swarm_hash);
    Tree& tree = trees_[key];
    if (tree.claims.empty()) {
      creations_.emplace_back(now, key);
      claim_count_ += kClaimsPerTree;
    }
    const size_t stripe = request.is_bulk() ? key % kStripeCount : 0;
    if (!tree.indexes_by_host_hash.contains(host->hash)) {
      const size_t position = tree.claims.size();
      size_t parent = 0;
      if (position > 0 && request.is_bulk()) {
        parent = get_striped_parent(position, stripe);
      } else if (const std::optional<size_t> index = tree.find_free_parent(connected_hashes)) {
        parent = *index;
      } else if (position > 0) {
        parent = (position - 1) / kPlainChildCount;
        connected_hashes.push_back(tree.claims[parent].host->hash);
      }
      tree.add_claim(host, parent);
      ++claim_count_;
    }
    const size_t index = tree.indexes_by_host_hash.at(host->hash);
    const Claim& claim = tree.claims[index];
    wire::proto::PieceSources& sources = *response.add_sources();
    sources.set_depth(claim.depth);
    for (const size_t position : list_sources(index, claim.parent_index, host->hash + stripe)) {
      const Host* source = tree.claims[position].host.get();
      const auto [entry, is_new] =
          response_indexes_by_hash.emplace(source->hash, response.hosts_size());
      if (is_new) {
        *response.add_hosts() = source->description;
      }
      sources.add_host_indexes(entry->second);
    }
  }
  return response;
}

std::optional<size_t> SwarmTracker::Tree::find_free_parent(
    const std::vector<uint64_t>& host_hashes) const {
  for (const uint64_t hash : host_hashes) {
    const auto entry = indexes_by_host_hash.find(hash);
    if (entry != indexes_by_host_hash.end() && claims[entry->second].child_count < kMaxChildCount &&
        claims[entry->second].depth < kMaxDepth) {
      return entry->second;
    }
  }
  return std::nullopt;
}

void SwarmTracker::Tree::add_claim(std::shared_ptr<const Host> host, size_t parent_index) {
  indexes_by_host_hash.emplace(host->hash, claims.size());
  Claim claim{.host = std::move(host), .parent_index = static_cast<uint32_t>(parent_index)};
  if (!claims.empty()) {
    claim.depth = claims[parent_index].depth + 1;
    ++claims[parent_index].child_count;
  }
  claims.push_back(std::move(claim));
}

uint64_t SwarmTracker::hash_host(const wire::proto::Host& host) const {
  return compute_checksum(host.SerializeAsString(), seed_);
}

void SwarmTracker::erase_old_trees(Clock::time_point now) {
  while (!creations_.empty() &&
         (claim_count_ > max_claim_count_ || now - creations_.front().first > kTreeLifetime)) {
    const auto tree = trees_.find(creations_.front().second);
    claim_count_ -= tree->second.claims.size() + kClaimsPerTree;
    trees_.erase(tree);
    creations_.pop_front();
  }
}

}  // namespace weir::server
