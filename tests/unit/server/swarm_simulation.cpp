#include "server/swarm_simulation.h"

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <numeric>
#include <random>

#include "client/swarm/piece_scheduler.h"
#include "server/swarm/tracker.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;
using client::PieceScheduler;
using Seconds = std::chrono::duration<double>;

constexpr Clock::duration kRoundTripTime = 500us;
constexpr Clock::duration kHandshakeTime = 10ms;
constexpr Clock::duration kMaxStepTime = 50ms;
constexpr Clock::duration kTrackerFailoverTime = 1s;
constexpr Clock::duration kTimeLimit = 120s;
constexpr size_t kMaxNodeRequestCount = 8;
constexpr double kCrawlingRateFactor = 0.01;
constexpr double kMaxRateRatio = 20;  // Between two links that count as comparable.

struct Exchange {
  size_t receiver = 0;
  PieceScheduler::Request request;
  bool is_waiting = false;
  double uplink_weight = 0;
  double downlink_weight = 0;
  std::vector<PieceScheduler::PieceNumber>
      pieces;             // Those that the response still has to send, the next one last.
  double sent_bytes = 0;  // Of the next piece.
};
using ExchangePointer = std::shared_ptr<Exchange>;

struct Link {
  double get_share() const { return bytes_per_second / std::max(1.0, transfer_count); }

  double bytes_per_second = 0;
  double transfer_count = 0;  // One with a far slower other end counts for less.
};

struct Host {
  PieceScheduler scheduler;
  HostFault fault = HostFault::none;
  Link uplink;
  Link downlink;
  std::vector<bool> has_piece;
  size_t claimed_count = 0;
  google::protobuf::RepeatedPtrField<wire::proto::Host> stripe_parents;
  std::vector<ExchangePointer> waiting_exchanges;
  absl::flat_hash_set<size_t> connections;
  Clock::time_point start_time;
  std::optional<Clock::time_point> end_time;
  double received_bytes = 0;
  size_t connection_count = 0;
  size_t request_count = 0;
};

class Simulation {
 public:
  explicit Simulation(const SwarmScenario& scenario)
      : scenario_(scenario),
        generator_(scenario.seed),
        hosts_(scenario.host_count),
        node_link_{scenario.node_bytes_per_second} {
    for (size_t piece = 0; piece < scenario.piece_count; ++piece) {
      piece_bytes_.push_back(static_cast<double>(scenario.mean_piece_bytes) * draw(0.2, 1.8));
    }
    for (size_t index = 0; index < hosts_.size(); ++index) {
      Host& host = hosts_[index];
      host.has_piece.resize(scenario.piece_count);
      host.uplink = host.downlink = {scenario.host_bytes_per_second * draw(0.7, 1.3)};
      host.start_time = now_ + to_duration(Seconds(scenario.arrival_duration).count() * draw(0, 1));
      schedule(host.start_time - now_, [this, index] { claim_pieces(index); });
    }
    schedule(scenario.fault_time, [this] { inject_faults(); });
  }

  SwarmOutcome run() {
    for (const auto end_time = now_ + kTimeLimit;
         !events_.empty() && now_ < end_time && remaining_count_ > 0;) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    return summarize();
  }

 private:
  static Clock::duration to_duration(double seconds) {
    return std::chrono::ceil<Clock::duration>(Seconds(seconds));
  }

  double draw(double min, double max) {
    return min + (max - min) * static_cast<double>(generator_()) / std::mt19937::max();
  }

  void schedule(Clock::duration delay, std::function<void()> action) {
    events_.emplace(now_ + delay, std::move(action));
  }

  bool is_running(size_t host) const {
    return hosts_[host].fault != HostFault::killed && hosts_[host].fault != HostFault::paused;
  }

  void inject_faults() {
    for (Host& host : hosts_) {
      if (!scenario_.faults.empty() && draw(0, 1) < scenario_.faulty_share) {
        host.fault = scenario_.faults[generator_() % scenario_.faults.size()];
        remaining_count_ -= host.end_time ? 0 : 1;
      }
      if (host.fault == HostFault::crawling) {
        host.uplink.bytes_per_second *= kCrawlingRateFactor;
        host.downlink.bytes_per_second *= kCrawlingRateFactor;
      }
    }
    if (scenario_.loses_tracker) {
      tracker_.emplace(SwarmTracker::Options{.seed = generator_()});
      tracker_start_time_ = now_ + kTrackerFailoverTime;
    }
  }

  void claim_pieces(size_t index) {
    if (!is_running(index)) {
      return;
    }
    Host& host = hosts_[index];
    if (now_ < tracker_start_time_) {
      schedule(tracker_start_time_ - now_, [this, index] { claim_pieces(index); });
      return;
    }
    if (host.claimed_count == 0 && claimant_count_++ == scenario_.slow_position) {
      host.fault = HostFault::crawling;
      host.uplink = host.downlink = {scenario_.host_bytes_per_second * scenario_.slow_rate_factor};
      --remaining_count_;
    }
    wire::proto::ClaimRequest request;
    request.mutable_host()->set_address(std::to_string(index));
    request.set_is_bulk(scenario_.is_bulk);
    const auto prefix_count =
        static_cast<size_t>(std::ranges::find(host.has_piece, false) - host.has_piece.begin());
    for (; host.claimed_count < scenario_.piece_count &&
           host.claimed_count - prefix_count < scenario_.claim_window;
         ++host.claimed_count) {
      request.add_piece_ids(std::to_string(host.claimed_count));
    }
    if (request.piece_ids().empty()) {
      return;
    }
    for (const PieceScheduler::HostId id : host.scheduler.list_connected_hosts()) {
      request.add_connected_hosts()->set_address(std::to_string(id));
    }
    *request.mutable_stripe_parents() = host.stripe_parents;
    const wire::proto::ClaimResponse response = tracker_->claim_pieces(1, request, now_);
    host.stripe_parents = response.stripe_parents();
    for (const wire::proto::PieceSources& sources : response.sources()) {
      PieceScheduler::PieceOptions options{.depth = sources.depth(),
                                           .max_node_request_count = kMaxNodeRequestCount,
                                           .is_node_distant = scenario_.is_node_distant};
      for (const uint32_t source : sources.host_indexes()) {
        options.sources.push_back(std::stoul(response.hosts(static_cast<int>(source)).address()));
      }
      host.scheduler.add_piece(options, now_);
    }
    start_requests(index);
  }

  void start_requests(size_t index) {
    Host& host = hosts_[index];
    for (PieceScheduler::Request& request :
         host.scheduler.plan_requests(scenario_.runnable_threads_per_core, now_)) {
      const bool is_new = request.host && host.connections.insert(*request.host).second;
      host.connection_count += is_new ? 1 : 0;
      ++host.request_count;
      const auto exchange = std::make_shared<Exchange>(Exchange{index, std::move(request)});
      schedule(is_new ? kHandshakeTime : kRoundTripTime,
               [this, exchange] { receive_request(exchange); });
    }
  }

  void receive_request(const ExchangePointer& exchange) {
    if (!exchange->request.host) {
      exchange->pieces = exchange->request.pieces;
      start_response(exchange);
    } else if (!try_respond(exchange)) {
      exchange->is_waiting = true;
      hosts_[*exchange->request.host].waiting_exchanges.push_back(exchange);
      schedule(exchange->request.wait, [this, exchange] {
        if (std::exchange(exchange->is_waiting, false)) {
          start_response(exchange);
        }
      });
    }
  }

  bool try_respond(const ExchangePointer& exchange) {
    const Host& sender = hosts_[*exchange->request.host];
    double total_bytes = 0;
    for (const PieceScheduler::PieceNumber piece : exchange->request.pieces) {
      if (sender.has_piece[piece] && sender.fault != HostFault::withholding &&
          total_bytes < wire::kHostResponseTargetBytes) {
        exchange->pieces.insert(exchange->pieces.begin(), piece);
        total_bytes += piece_bytes_[piece];
      }
    }
    if (exchange->pieces.empty() && sender.fault != HostFault::killed) {
      return false;
    }
    exchange->is_waiting = false;
    start_response(exchange);
    return true;
  }

  Link& get_uplink(const Exchange& exchange) {
    return exchange.request.host ? hosts_[*exchange.request.host].uplink : node_link_;
  }

  void start_response(const ExchangePointer& exchange) {
    Link& uplink = get_uplink(*exchange);
    Link& downlink = hosts_[exchange->receiver].downlink;
    const double ratio = uplink.bytes_per_second / downlink.bytes_per_second;
    exchange->uplink_weight = ratio > kMaxRateRatio ? 1 / ratio : 1;
    exchange->downlink_weight = 1 / ratio > kMaxRateRatio ? ratio : 1;
    uplink.transfer_count += exchange->uplink_weight;
    downlink.transfer_count += exchange->downlink_weight;
    start_step(exchange);
  }

  void start_step(const ExchangePointer& exchange) {
    const std::optional<uint64_t> sender = exchange->request.host;
    if (sender && hosts_[*sender].fault == HostFault::paused) {
      finish_exchange(exchange, /*has_failed=*/true, exchange->request.stall_timeout);
    } else if (sender && hosts_[*sender].fault == HostFault::killed) {
      finish_exchange(exchange, /*has_failed=*/true);
    } else if (exchange->pieces.empty() || !is_running(exchange->receiver)) {
      finish_exchange(exchange, /*has_failed=*/false);
    } else {
      const double rate = std::min(get_uplink(*exchange).get_share(),
                                   hosts_[exchange->receiver].downlink.get_share());
      const double rest_bytes = piece_bytes_[exchange->pieces.back()] - exchange->sent_bytes;
      const double step_bytes = std::min(rest_bytes, rate * Seconds(kMaxStepTime).count());
      const Clock::duration step_time = to_duration(step_bytes / rate);
      schedule(step_time, [=, this] {
        finish_step(exchange, step_bytes, step_time, /*ends_piece=*/step_bytes == rest_bytes);
      });
    }
  }

  void finish_step(const ExchangePointer& exchange, double step_bytes, Clock::duration step_time,
                   bool ends_piece) {
    Host& host = hosts_[exchange->receiver];
    const std::optional<uint64_t> sender = exchange->request.host;
    host.received_bytes += step_bytes;
    node_bytes_ += sender ? 0 : step_bytes;
    exchange->sent_bytes += step_bytes;
    if (sender &&
        (!host.scheduler.record_bytes(*sender, static_cast<uint64_t>(step_bytes), step_time) ||
         (ends_piece && hosts_[*sender].fault == HostFault::lying))) {
      finish_exchange(exchange, /*has_failed=*/true);
      return;
    }
    if (ends_piece) {
      const PieceScheduler::PieceNumber piece = exchange->pieces.back();
      exchange->pieces.pop_back();
      exchange->sent_bytes = 0;
      if (sender) {
        host.scheduler.record_delivery(piece, now_);
      }
      store_piece(host, piece);
      if (host.claimed_count < scenario_.piece_count) {
        schedule(kRoundTripTime, [this, index = exchange->receiver] { claim_pieces(index); });
      }
    }
    start_step(exchange);
  }

  void store_piece(Host& host, size_t piece) {
    host.has_piece[piece] = true;
    if (!host.end_time && std::ranges::count(host.has_piece, false) == 0) {
      host.end_time = now_;
      remaining_count_ -= host.fault == HostFault::none ? 1 : 0;
    }
    std::erase_if(host.waiting_exchanges, [&](const ExchangePointer& exchange) {
      return !exchange->is_waiting || try_respond(exchange);
    });
  }

  void finish_exchange(const ExchangePointer& exchange, bool has_failed,
                       Clock::duration delay = {}) {
    get_uplink(*exchange).transfer_count -= exchange->uplink_weight;
    hosts_[exchange->receiver].downlink.transfer_count -= exchange->downlink_weight;
    schedule(delay, [=, this] {
      Host& host = hosts_[exchange->receiver];
      if (has_failed) {
        host.connections.erase(*exchange->request.host);
      }
      if (is_running(exchange->receiver)) {
        host.scheduler.finish_request(
            exchange->request, has_failed, now_,
            static_cast<uint64_t>(piece_bytes_[exchange->request.pieces.front()]));
        start_requests(exchange->receiver);
      }
    });
  }

  SwarmOutcome summarize() const {
    const double total_bytes = std::accumulate(piece_bytes_.begin(), piece_bytes_.end(), 0.0);
    SwarmOutcome outcome{.node_copy_count = node_bytes_ / total_bytes};
    std::vector<double> times;
    for (const Host& host : hosts_) {
      if (host.fault == HostFault::none) {
        outcome.unfinished_count += host.end_time ? 0 : 1;
        times.push_back(Seconds(host.end_time.value_or(now_) - host.start_time).count());
        outcome.received_copy_count += host.received_bytes / total_bytes;
        outcome.connection_count += static_cast<double>(host.connection_count);
        outcome.request_count += static_cast<double>(host.request_count);
      }
    }
    for (double* sum :
         {&outcome.received_copy_count, &outcome.connection_count, &outcome.request_count}) {
      *sum /= static_cast<double>(times.size());
    }
    std::ranges::sort(times);
    outcome.p50_seconds = times[times.size() / 2];
    outcome.p99_seconds = times[times.size() * 99 / 100];
    outcome.max_seconds = times.back();
    return outcome;
  }

  const SwarmScenario& scenario_;
  std::mt19937 generator_;
  Clock::time_point now_ = Clock::time_point() + 1h;
  std::multimap<Clock::time_point, std::function<void()>> events_;  // Ties keep their order.
  std::vector<double> piece_bytes_;
  std::vector<Host> hosts_;
  size_t remaining_count_ = hosts_.size();  // Of the hosts without a fault.
  std::optional<SwarmTracker> tracker_{std::in_place, SwarmTracker::Options{.seed = generator_()}};
  Clock::time_point tracker_start_time_;
  Link node_link_;
  double node_bytes_ = 0;
  size_t claimant_count_ = 0;
};

}  // namespace

SwarmOutcome simulate_swarm(const SwarmScenario& scenario) {
  return Simulation(scenario).run();
}

}  // namespace weir::server
