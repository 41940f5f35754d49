#include "server/swarm/tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

namespace weir::server {
namespace {

// A host serves for as long as its credential lasts, which it got with its claim.
constexpr Clock::duration kTreeLifetime = wire::kCredentialLifetime - std::chrono::minutes(1);
constexpr size_t kStripeCount = SwarmTracker::kStripeCount;
constexpr size_t kInteriorChildCount = 2;
constexpr size_t kPlainChildCount = 4;
// The limits within which an existing connection decides the parent.
constexpr uint32_t kMaxChildCount = 8;
constexpr uint32_t kMaxDepth = 10;
constexpr uint32_t kMaxBulkDepth = 20;
// Beside the parent. With a fifth of the hosts lost, under 1% of the pieces then have no source
// left, even for a host with no connection.
constexpr size_t kMaxConnectedSourceCount = kStripeCount - 1;
constexpr size_t kAlternateCount = 2;
// A tree costs about as much memory as this many claims.
constexpr size_t kClaimsPerTree = 3;

// Positions are in order of arrival. The first kStripeCount hosts form a chain, in which each also
// feeds the root of one stripe. If they had more children, these would take the share of the link
// that the rest of the swarm waits for.
size_t get_striped_parent(size_t position, size_t stripe) {
  const size_t root = kStripeCount + stripe;
  if (position < root) {
    return std::min(position, kStripeCount) - 1;
  }
  if (position == root) {
    return stripe;
  }
  const size_t rank = (position - root) / kStripeCount;
  const bool is_interior = position % kStripeCount == stripe;
  return root + kStripeCount * (is_interior ? (rank - 1) / kInteriorChildCount : rank);
}

// The first tree of each stripe decides the claimant's parent in it, so that must be a typical one.
// Few hosts need some pieces, and the hosts of an earlier transfer have claimed others.
void sort_by_distance_from_median(std::vector<std::pair<size_t, uint64_t>>& keys_by_size) {
  if (keys_by_size.empty()) {
    return;
  }
  std::ranges::sort(keys_by_size, std::greater());
  const size_t median = keys_by_size[keys_by_size.size() / 2].first;
  std::ranges::stable_sort(keys_by_size, std::less(), [&](const auto& entry) {
    return std::max(entry.first, median) - std::min(entry.first, median);
  });
}

}  // namespace

wire::proto::ClaimResponse SwarmTracker::claim_pieces(uint64_t repository_id,
                                                      const wire::proto::ClaimRequest& request,
                                                      Clock::time_point now) {
  Claimant claimant = make_claimant(request);
  const uint64_t swarm_hash =
      compute_checksum(fmt::format("{} {} {} {}", repository_id, request.is_declared_site(),
                                   request.host_protocol_version(), request.site()),
                       seed_);
  std::vector<TreeKey> keys;
  for (const Bytes& piece_id : request.piece_ids()) {
    keys.push_back(compute_checksum(piece_id, swarm_hash));
  }

  const std::scoped_lock lock(mutex_);
  erase_old_trees(now);
  std::vector<std::pair<size_t, TreeKey>> keys_by_size;
  for (const TreeKey key : keys) {
    const auto [tree, is_new] = trees_.try_emplace(key);
    if (is_new) {
      tree->second.stripe = created_count_++ % kStripeCount;
      creations_.emplace_back(now, key);
      claim_count_ += kClaimsPerTree;
    }
    keys_by_size.emplace_back(tree->second.claims.size(), key);
  }
  sort_by_distance_from_median(keys_by_size);
  for (const auto& [size, key] : keys_by_size) {
    if (Tree& tree = trees_.at(key); !tree.find_index(claimant.host->hash)) {
      tree.add_claim(claimant.host, size == 0 ? 0 : choose_parent(tree, claimant));
      ++claim_count_;
    }
  }

  wire::proto::ClaimResponse response;
  absl::flat_hash_map<uint64_t, int> response_indexes_by_hash;
  for (const TreeKey key : keys) {
    const Tree& tree = trees_.at(key);
    const size_t index = tree.find_index(claimant.host->hash).value();
    wire::proto::PieceSources& sources = *response.add_sources();
    sources.set_depth(tree.claims[index].depth);
    for (const size_t position : tree.list_sources(index, claimant.connected_hashes)) {
      const Host* source = tree.claims[position].host.get();
      const auto [entry, is_new] =
          response_indexes_by_hash.emplace(source->hash, response.hosts_size());
      if (is_new) {
        *response.add_hosts() = source->description;
      }
      sources.add_host_indexes(entry->second);
    }
  }
  for (size_t stripe = 0; claimant.is_bulk && stripe < kStripeCount; ++stripe) {
    *response.add_stripe_parents() = claimant.stripe_parents[stripe].description;
  }
  return response;
}

SwarmTracker::Claimant SwarmTracker::make_claimant(const wire::proto::ClaimRequest& request) const {
  Claimant claimant{
      .host = std::make_shared<const Host>(Host{request.host(), hash_host(request.host())}),
      .is_bulk = request.is_bulk()};
  for (size_t stripe = 0;
       stripe < kStripeCount && std::cmp_less(stripe, request.stripe_parents_size()); ++stripe) {
    const wire::proto::Host& parent = request.stripe_parents(static_cast<int>(stripe));
    if (!parent.address().empty()) {
      claimant.stripe_parents[stripe] = {parent, hash_host(parent)};
      claimant.connected_hashes.push_back(claimant.stripe_parents[stripe].hash);
    }
  }
  for (const wire::proto::Host& connected_host : request.connected_hosts()) {
    claimant.connected_hashes.push_back(hash_host(connected_host));
  }
  return claimant;
}

size_t SwarmTracker::choose_parent(const Tree& tree, Claimant& claimant) {
  const size_t stripe = tree.stripe;
  Host& stripe_parent = claimant.stripe_parents[stripe];
  const bool needs_stripe_parent = claimant.is_bulk && stripe_parent.hash == 0;
  std::optional<size_t> index =
      claimant.is_bulk ? tree.find_index(stripe_parent.hash) : std::nullopt;
  if (!index && !needs_stripe_parent) {
    index = tree.find_free_parent(claimant.connected_hashes,
                                  claimant.is_bulk ? kMaxBulkDepth : kMaxDepth);
  }
  if (index) {
    return *index;
  }
  const size_t position = tree.claims.size();
  const size_t parent =
      claimant.is_bulk ? get_striped_parent(position, stripe) : (position - 1) / kPlainChildCount;
  const Host& host = *tree.claims[parent].host;
  if (needs_stripe_parent) {
    stripe_parent = host;
  }
  if (std::ranges::count(claimant.connected_hashes, host.hash) == 0) {
    claimant.connected_hashes.push_back(host.hash);
  }
  return parent;
}

std::optional<size_t> SwarmTracker::Tree::find_index(uint64_t host_hash) const {
  const auto entry = indexes_by_host_hash.find(host_hash);
  return entry == indexes_by_host_hash.end() ? std::nullopt : std::optional<size_t>(entry->second);
}

// The last alternates are pseudo-random, so that the children of lost hosts spread over the swarm.
// They tend to be the same for all of a host's pieces, which saves connections. They come from the
// later half: the first hosts have every piece first, and would attract all whose parents lag.
std::vector<size_t> SwarmTracker::Tree::list_sources(
    size_t index, const std::vector<uint64_t>& connected_hashes) const {
  if (index == 0) {
    return {};
  }
  std::vector<size_t> sources = {claims[index].parent_index};
  const auto add_source = [&](size_t source) {
    if (source < index && std::ranges::count(sources, source) == 0) {
      sources.push_back(source);
    }
  };
  for (const uint64_t hash : connected_hashes) {
    if (sources.size() <= kMaxConnectedSourceCount) {
      add_source(find_index(hash).value_or(index));
    }
  }
  const size_t source_count = std::min(index, sources.size() + kAlternateCount);
  const size_t candidate_count = std::max(source_count, index / 2);
  std::minstd_rand generator(claims[index].host->hash);
  while (sources.size() < source_count) {
    add_source(index - 1 - generator() % candidate_count);
  }
  return sources;
}

std::optional<size_t> SwarmTracker::Tree::find_free_parent(const std::vector<uint64_t>& host_hashes,
                                                           uint32_t max_depth) const {
  for (const uint64_t hash : host_hashes) {
    const std::optional<size_t> index = find_index(hash);
    if (index && claims[*index].child_count < kMaxChildCount && claims[*index].depth < max_depth) {
      return index;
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
