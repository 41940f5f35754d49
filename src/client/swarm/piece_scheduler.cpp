#include "client/swarm/piece_scheduler.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "util/bytes.h"
#include "wire/swarm.h"

namespace weir::client {
namespace {

using Seconds = std::chrono::duration<double>;

// A request has at most this many pieces whose parent is its host, and as many others.
constexpr size_t kWindowSize = wire::kMaxPiecesPerHostRequest / 2;
constexpr size_t kMaxHostRequestCount = 16;
constexpr size_t kMaxSourceCount = 16;
constexpr Milliseconds kParentWait{200};
// The parent cannot be asked for a piece while another source waits for it.
constexpr Milliseconds kOtherSourceWait{50};
constexpr Milliseconds kStallTimeout{600};
constexpr Milliseconds kRequestTimeout = std::chrono::seconds(10);
// If a node is the only other source, a false alarm costs the site a whole copy.
constexpr int kLastSourceFactor = 3;

// A host lags if another one is this many times as fast.
constexpr double kLagFactor = 3;
// A host fails if it sends more slowly than either of these allows, for kRateCheckInterval.
constexpr double kMinBytesPerSecond = kMebibyte;
constexpr double kMaxSlownessFactor = 16;
constexpr Milliseconds kRateCheckInterval{400};
// If more hosts in a row are too slow, this host's own link is slow.
constexpr size_t kMaxSlowHostCount = 2;
// In a host's rate, a request loses the factor e of its weight for each such time of later ones.
constexpr Milliseconds kRateDecayTime{600};

// Without any delivery for these times, new connections are opened, and then nodes are asked.
constexpr Milliseconds kConnectDelay{1000};
constexpr Milliseconds kMaxSilence = std::chrono::seconds(10);
// How long one piece may be missing while others arrive.
constexpr Milliseconds kMaxPieceWait = std::chrono::seconds(30);
// For those two. The first host may have 32 MiB in flight on a link of a few megabits.
constexpr int kDistantNodeFactor = 6;
// Each level of the tree adds this share to those three times.
constexpr int kLevelsPerDoubling = 8;
constexpr uint32_t kMaxCountedDepth = 16;
// With fewer pending pieces, no other source is tried for a comparison.
constexpr size_t kMinComparedPieceCount = 16;
// After a slower request to a node, another one would probably share a link with the first host's.
constexpr Milliseconds kMaxFastNodeTime{1000};
// A host that has been idle for longer sets no standard for the rates of others.
constexpr Milliseconds kRateLifetime = std::chrono::seconds(3);

constexpr size_t kRunnableThreadsPerScale = 4;
constexpr size_t kMaxScale = 6;
// The run queue is a sample, and a low one says little.
constexpr Milliseconds kScaleLifetime = std::chrono::seconds(5);
constexpr Milliseconds kExclusionTime = std::chrono::seconds(30);

Milliseconds extend_for_depth(Milliseconds time, uint32_t depth) {
  return time + time * std::min(depth, kMaxCountedDepth) / kLevelsPerDoubling;
}

}  // namespace

PieceScheduler::PieceNumber PieceScheduler::add_piece(const PieceOptions& options,
                                                      Clock::time_point now) {
  if (pieces_.empty()) {
    erase_unused_hosts(now);
    node_probe_ = NodeProbe(now);
  }
  const PieceNumber number = options.is_urgent ? next_urgent_number_++ : next_number_++;
  Piece& piece = pieces_[number] = {.depth = options.depth,
                                    .max_node_request_count = options.max_node_request_count,
                                    .is_node_distant = options.is_node_distant,
                                    .add_time = now};
  for (const HostId id :
       std::span(options.sources).first(std::min(options.sources.size(), kMaxSourceCount))) {
    Host& host = hosts_[id];
    host.id = id;
    host.use_time = std::max(host.use_time, now);
    piece.sources.push_back(&host);
  }
  return number;
}

void PieceScheduler::remove_piece(PieceNumber number) {
  pieces_.erase(number);
}

std::vector<PieceScheduler::Request> PieceScheduler::plan_requests(size_t runnable_threads_per_core,
                                                                   Clock::time_point now) {
  const auto scale = static_cast<int>(
      std::min(kMaxScale, 1 + runnable_threads_per_core / kRunnableThreadsPerScale));
  if (scale >= scale_ || now - scale_time_ > kScaleLifetime) {
    scale_ = scale;
    scale_time_ = now;
  }
  std::vector<Request> requests;
  for (auto& [number, piece] : pieces_) {
    if (piece.is_requested) {
      continue;
    }
    const bool may_bypass = depends_on_first_host(piece);
    Host* parent = may_bypass && node_probe_.is_node_faster() ? nullptr : find_parent(piece, now);
    const bool is_probe = may_bypass && parent != nullptr &&
                          pieces_.size() >= kMinComparedPieceCount &&
                          node_probe_.is_due(std::min(scale_, 2), now);
    const size_t node_limit = parent == nullptr || is_node_fast_ ? piece.max_node_request_count : 1;
    if ((parent == nullptr || is_probe || is_due_for_node(piece, now)) &&
        node_request_count_ < node_limit) {
      piece.is_requested = true;
      ++node_request_count_;
      requests.push_back({.pieces = {number}, .start_time = now, .is_probe = is_probe});
      if (is_probe) {
        node_probe_.start_probe();
      }
    } else if (parent != nullptr) {
      assign_to_host(number, piece, *parent, now);
    }
  }

  auto busy_count = static_cast<size_t>(
      std::ranges::count_if(hosts_, [](const auto& entry) { return entry.second.is_busy; }));
  for (auto& [id, host] : hosts_) {
    const Milliseconds wait = std::exchange(host.own_count, 0) > 0 ? kParentWait : kOtherSourceWait;
    std::vector<PieceNumber> batch = std::exchange(host.batch, {});
    if (!batch.empty() && busy_count < kMaxHostRequestCount) {
      ++busy_count;
      host.is_busy = true;
      host.is_connected = true;
      std::ranges::sort(batch);
      const auto is_usable = [&](const Host* source) { return source->is_usable(now); };
      const bool is_last_source =
          std::ranges::count_if(pieces_.at(batch.front()).sources, is_usable) == 1;
      host.timeout_factor = scale_ * (is_last_source ? kLastSourceFactor : 1);
      requests.push_back({id, std::move(batch), scale_ * wait,
                          scale_ * wait + host.timeout_factor * kStallTimeout,
                          host.timeout_factor * kRequestTimeout, now});
    } else {
      std::ranges::for_each(batch, [&](PieceNumber key) { pieces_.at(key).is_requested = false; });
    }
  }
  return requests;
}

bool PieceScheduler::record_bytes(HostId host_id, uint64_t byte_count, Clock::duration read_time) {
  Host& host = hosts_.at(host_id);
  node_probe_.record_host_bytes(byte_count);
  host.request_bytes += byte_count;
  host.unchecked_bytes += byte_count;
  host.unchecked_time += read_time;
  if (host.unchecked_time < host.timeout_factor * kRateCheckInterval) {
    return true;
  }
  const double rate = static_cast<double>(std::exchange(host.unchecked_bytes, 0)) /
                      Seconds(std::exchange(host.unchecked_time, {})).count();
  const double min_rate = std::max(kMinBytesPerSecond, best_rate_ / kMaxSlownessFactor);
  slow_host_count_ = rate * scale_ < min_rate ? slow_host_count_ + 1 : 0;
  return slow_host_count_ == 0 || slow_host_count_ > kMaxSlowHostCount;
}

void PieceScheduler::record_delivery(PieceNumber number, Clock::time_point now) {
  delivery_time_ = now;
  remove_piece(number);
}

void PieceScheduler::record_absence(HostId host_id, PieceNumber number) {
  if (const auto entry = pieces_.find(number); entry != pieces_.end()) {
    auto& sources = entry->second.sources;
    sources.erase(std::ranges::remove(sources, host_id, &Host::id).begin(), sources.end());
  }
}

void PieceScheduler::finish_request(const Request& request, bool has_failed, Clock::time_point now,
                                    uint64_t node_bytes) {
  if (request.is_probe) {
    node_probe_.finish_probe(node_bytes, request.start_time, now);
  }
  if (!request.host) {
    --node_request_count_;
    is_node_fast_ = now - request.start_time < kMaxFastNodeTime;
    remove_piece(request.pieces.front());
    return;
  }
  Host& host = hosts_.at(*request.host);
  for (const PieceNumber number : request.pieces) {
    if (const auto entry = pieces_.find(number); entry != pieces_.end()) {
      Piece& piece = entry->second;
      piece.is_requested = false;
      piece.asked_mask |= 1U << (std::ranges::find(piece.sources, &host) - piece.sources.begin());
      if (number == request.pieces.front() && !piece.miss_time) {
        piece.miss_time = request.start_time;
      }
    }
  }
  if (has_failed) {
    host = {.id = host.id, .excluded_until = now + kExclusionTime};
  } else {
    host.is_busy = false;
    host.has_delivered |= host.request_bytes > 0;
    const Seconds duration = now - request.start_time;
    const double decay = std::exp(-duration / (scale_ * kRateDecayTime));
    host.recent_bytes =
        decay * host.recent_bytes + static_cast<double>(std::exchange(host.request_bytes, 0));
    host.recent_seconds = decay * host.recent_seconds + duration.count();
  }
  host.use_time = now;
  best_rate_ = 0;
  for (const auto& [id, other] : hosts_) {
    if (now - other.use_time < kRateLifetime) {
      best_rate_ = std::max(best_rate_, other.get_rate());
    }
  }
}

std::vector<PieceScheduler::HostId> PieceScheduler::list_connected_hosts() const {
  std::vector<HostId> ids;
  for (const auto& [id, host] : hosts_) {
    if (host.has_delivered) {
      ids.push_back(id);
    }
  }
  std::ranges::sort(ids, std::greater(), [&](HostId id) { return hosts_.at(id).use_time; });
  return ids;
}

bool PieceScheduler::is_lagging(const Host& host) const {
  return host.recent_seconds > 0 && host.get_rate() * kLagFactor < best_rate_;
}

bool PieceScheduler::is_due_for_node(const Piece& piece, Clock::time_point now) const {
  const int factor = piece.is_node_distant ? kDistantNodeFactor : std::min(scale_, 2);
  return now - std::max(delivery_time_, piece.add_time) >
             factor * extend_for_depth(kMaxSilence, piece.depth) ||
         now - piece.miss_time.value_or(now) >
             factor * extend_for_depth(kMaxPieceWait, piece.depth);
}

bool PieceScheduler::depends_on_first_host(const Piece& piece) {
  return piece.depth == 1 && piece.sources.size() == 1 && !piece.is_node_distant;
}

PieceScheduler::Host* PieceScheduler::find_second_source(const Piece& piece,
                                                         Clock::time_point now) const {
  Host* last = piece.sources.back();
  const bool is_due = pieces_.size() >= kMinComparedPieceCount &&
                      now - piece.add_time > std::min(scale_, 2) * 2 * kConnectDelay;
  return is_due && !last->is_connected && last->is_usable(now) && last->batch.empty() &&
                 std::ranges::count(piece.sources, true, &Host::is_connected) == 1
             ? last
             : nullptr;
}

// After the loss of the first source, a connected one is preferred.
PieceScheduler::Host* PieceScheduler::find_parent(const Piece& piece, Clock::time_point now) {
  Host* unconnected = nullptr;
  for (Host* host : piece.sources) {
    if (host->is_usable(now) && (host == piece.sources.front() || host->is_connected)) {
      return host;
    }
    if (host->is_usable(now) && unconnected == nullptr) {
      unconnected = host;
    }
  }
  return unconnected;
}

void PieceScheduler::add_to_batch(PieceNumber number, Piece& piece, Host& host, bool is_parent) {
  const size_t count = is_parent ? host.own_count : host.batch.size() - host.own_count;
  if (!host.is_busy && count < kWindowSize) {
    host.batch.push_back(number);
    host.own_count += is_parent ? 1 : 0;
    piece.is_requested = true;
  }
}

void PieceScheduler::assign_in_turn(PieceNumber number, Piece& piece, const Host* parent,
                                    bool (*is_eligible)(const Host&), Clock::time_point now) {
  uint32_t eligible_mask = 0;
  for (size_t index = 0; index < piece.sources.size(); ++index) {
    const Host* host = piece.sources[index];
    if (host == parent || (is_eligible(*host) && host->is_usable(now))) {
      eligible_mask |= 1U << index;
    }
  }
  if ((eligible_mask & ~piece.asked_mask) == 0) {
    piece.asked_mask &= ~eligible_mask;
  }
  eligible_mask &= ~piece.asked_mask;
  for (size_t index = 0; index < piece.sources.size() && !piece.is_requested; ++index) {
    if ((eligible_mask >> index & 1U) != 0) {
      add_to_batch(number, piece, *piece.sources[index], piece.sources[index] == parent);
    }
  }
}

void PieceScheduler::assign_to_host(PieceNumber number, Piece& piece, Host& parent,
                                    Clock::time_point now) {
  if (now - std::max(delivery_time_, piece.add_time) >
      scale_ * extend_for_depth(kConnectDelay, piece.depth)) {
    assign_in_turn(number, piece, &parent, [](const Host& /*host*/) { return true; }, now);
  } else if (&parent != piece.sources.front()) {
    // One new source replaces the lost one, since the connected ones may all be slow.
    Host* last = piece.sources.back();
    Host& replacement = parent.is_connected && last->is_usable(now) ? *last : parent;
    if (!replacement.is_connected) {
      add_to_batch(number, piece, replacement, /*is_parent=*/true);
    }
    if (!piece.is_requested) {
      assign_in_turn(
          number, piece, nullptr, [](const Host& host) { return host.is_connected; }, now);
    }
  } else if (Host* second = find_second_source(piece, now)) {
    add_to_batch(number, piece, *second, /*is_parent=*/false);
  } else if (is_lagging(parent)) {
    assign_in_turn(number, piece, &parent, [](const Host& host) { return host.is_connected; }, now);
  } else {
    add_to_batch(number, piece, parent, /*is_parent=*/true);
  }
}

void PieceScheduler::erase_unused_hosts(Clock::time_point now) {
  std::erase_if(hosts_, [&](const auto& entry) {
    return !entry.second.is_busy && now - entry.second.use_time > kExclusionTime;
  });
}

}  // namespace weir::client
