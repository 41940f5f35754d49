#include "server/storm_simulation.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "server/http/slot_scheduler.h"
#include "server/http/transfer_window.h"

namespace weir::server {
namespace {

constexpr Milliseconds kStep{2};
constexpr double kStepSeconds = std::chrono::duration<double>(kStep).count();
constexpr Milliseconds kWindowInterval{100};
constexpr AdmissionLimits kLimits{
    .max_running_count = 16, .max_admitted_count = 512, .max_queued_count = 3584};

constexpr double kCoreCount = 2;
constexpr double kMachineLinkBytesPerSecond = 250e6;
constexpr double kProcessStartSpreadSeconds = 0.3;
constexpr double kReceiveCpuSecondsPerByte = 1.8 / 88e6;
constexpr double kWriteCpuSecondsPerByte = 6.0 / 88e6;
// Before its pieces, an agent requests the history plan, the trees and the plan of the bundles.
constexpr size_t kSmallRequestCount = 3;
constexpr double kSmallResponseBytes = 300e3;
constexpr double kSmallResponseCpuSeconds = 0.25;

struct Machine {
  double speed = 1;
  double thread_count = 0;  // Of its computations.
  double transfer_count = 0;
};

struct Agent {
  size_t machine_index;
  double start_seconds;
  Clock::duration delay;
  size_t piece_count;
  size_t requested_count = 0;
  size_t processed_count = 0;
  double duration_seconds = 0;
};

struct Transfer {
  SlotScheduler::RequestId id;
  size_t agent_index;
  double remaining_bytes;
};

struct Computation {
  size_t agent_index;
  size_t node_index;  // Which has sent the response that it processes.
  double remaining_cpu_seconds;
  double thread_count = 1;
};

struct Node {
  SlotScheduler scheduler{kLimits};
  TransferWindow window{kLimits.max_running_count, kLimits.max_admitted_count};
  std::map<SlotScheduler::RequestId, Transfer> waiters;
  std::vector<Transfer> transfers;
  double sent_bytes = 0;
};

class Storm {
 public:
  explicit Storm(const StormOptions& options)
      : options_(options), nodes_(options.link_bytes_per_second.size()) {
    std::mt19937_64 random(options.seed);
    const auto draw = [&] { return std::generate_canonical<double, 32>(random); };
    for (size_t machine = 0; machine < options.machine_count; ++machine) {
      // One machine in 50 loses a third of its time to the hypervisor.
      machines_.push_back({.speed = (0.85 + 0.3 * draw()) * (draw() < 0.02 ? 0.66 : 1)});
      const double merge_seconds = draw() * options.start_spread_seconds;
      for (size_t index = 0; index < options.agents_per_machine; ++index) {
        const double start_seconds = merge_seconds + draw() * kProcessStartSpreadSeconds;
        const auto start_us = static_cast<uint64_t>(start_seconds * 1e6);
        agents_.push_back(
            {machine, start_seconds, options.compute_delay(start_us, index), options.piece_count});
      }
    }
    const double agent_bytes =
        options.piece_count * options.piece_bytes + kSmallRequestCount * kSmallResponseBytes;
    result_.link_seconds =
        agents_.size() * agent_bytes /
        std::reduce(options.link_bytes_per_second.begin(), options.link_bytes_per_second.end());
    agents_.push_back({machines_.size(), result_.link_seconds / 4, {}, /*piece_count=*/0});
    machines_.emplace_back();
    std::ranges::sort(agents_, {}, &Agent::start_seconds);
  }

  StormResult run() {
    for (size_t started_count = 0; finished_count_ < agents_.size(); time_ += kStep) {
      while (started_count < agents_.size() &&
             agents_[started_count].start_seconds <= get_seconds()) {
        send_request(started_count, started_count % nodes_.size());
        ++started_count;
      }
      for (size_t index = 0; index < nodes_.size(); ++index) {
        advance_transfers(index);
        admit_waiters(nodes_[index]);
      }
      advance_computations();
    }
    std::vector<double> durations;
    for (const Agent& agent : agents_) {
      if (agent.piece_count == 0) {
        result_.small_sync_seconds = agent.duration_seconds;
      } else {
        durations.push_back(agent.duration_seconds);
      }
    }
    std::ranges::sort(durations);
    result_.p50_seconds = durations[durations.size() / 2];
    result_.p99_seconds = durations[durations.size() * 99 / 100];
    return result_;
  }

 private:
  double get_seconds() const { return std::chrono::duration<double>(time_).count(); }
  Machine& get_machine(size_t agent_index) { return machines_[agents_[agent_index].machine_index]; }

  void send_request(size_t agent_index, size_t node_index) {
    Agent& agent = agents_[agent_index];
    const bool is_small = agent.requested_count++ < kSmallRequestCount;
    const auto start = std::chrono::duration_cast<Clock::duration>(
        std::chrono::duration<double>(agent.start_seconds));
    const bool is_marked_small = is_small && options_.marks_small_transfers;
    const SlotScheduler::Arrival arrival{
        .start_time = Clock::time_point(is_marked_small ? start : start + agent.delay),
        .is_small_transfer = is_marked_small,
        .holds_thread = false};
    const Transfer transfer{++last_id_, agent_index,
                            is_small ? kSmallResponseBytes : options_.piece_bytes};
    Node& node = nodes_[node_index];
    if (node.scheduler.add(transfer.id, "farm", arrival).is_admitted) {
      start_transfer(node, transfer);
    } else {
      node.waiters.emplace(transfer.id, transfer);
    }
  }

  void start_transfer(Node& node, const Transfer& transfer) {
    node.transfers.push_back(transfer);
    ++get_machine(transfer.agent_index).transfer_count;
  }

  void admit_waiters(Node& node) {
    if (time_ % kWindowInterval == Milliseconds(0)) {
      node.scheduler.set_running_limit(
          node.window.update({.time = Clock::time_point(time_),
                              .sent_bytes = static_cast<uint64_t>(node.sent_bytes),
                              .running_count = node.transfers.size(),
                              .has_waiters = !node.waiters.empty()}));
    }
    while (const std::optional<SlotScheduler::RequestId> id = node.scheduler.admit_next()) {
      start_transfer(node, node.waiters.extract(*id).mapped());
    }
  }

  // The transfers share the node's link equally, except for what their machines cannot receive.
  void advance_transfers(size_t node_index) {
    Node& node = nodes_[node_index];
    const auto get_max_bytes = [&](const Transfer& transfer) {
      return std::min(transfer.remaining_bytes,
                      kMachineLinkBytesPerSecond * kStepSeconds /
                          get_machine(transfer.agent_index).transfer_count);
    };
    std::ranges::sort(node.transfers, {}, get_max_bytes);
    double free_bytes = options_.link_bytes_per_second[node_index] * kStepSeconds;
    size_t unserved_count = node.transfers.size();
    for (Transfer& transfer : node.transfers) {
      const double sent_bytes = std::min(get_max_bytes(transfer), free_bytes / unserved_count--);
      free_bytes -= sent_bytes;
      node.sent_bytes += sent_bytes;
      transfer.remaining_bytes -= sent_bytes;
    }
    std::erase_if(node.transfers, [&](const Transfer& transfer) {
      if (transfer.remaining_bytes > 0) {
        return false;
      }
      node.scheduler.remove(transfer.id);
      --get_machine(transfer.agent_index).transfer_count;
      result_.last_download_seconds = get_seconds();
      const bool is_small = agents_[transfer.agent_index].processed_count < kSmallRequestCount;
      start_computation(
          {transfer.agent_index, node_index,
           is_small ? kSmallResponseCpuSeconds : options_.piece_bytes * kReceiveCpuSecondsPerByte});
      return true;
    });
  }

  void start_computation(const Computation& computation) {
    computations_.push_back(computation);
    get_machine(computation.agent_index).thread_count += computation.thread_count;
  }

  void advance_computations() {
    std::vector<Computation> finished;
    std::erase_if(computations_, [&](Computation& computation) {
      const Machine& machine = get_machine(computation.agent_index);
      computation.remaining_cpu_seconds -= kStepSeconds * machine.speed * computation.thread_count *
                                           std::min(1.0, kCoreCount / machine.thread_count);
      if (computation.remaining_cpu_seconds <= 0) {
        finished.push_back(computation);
      }
      return computation.remaining_cpu_seconds <= 0;
    });
    for (const Computation& computation : finished) {
      get_machine(computation.agent_index).thread_count -= computation.thread_count;
      continue_sync(computation.agent_index, computation.node_index);
    }
  }

  // An agent has one request for a piece on each node, and writes its files once it has all.
  void continue_sync(size_t agent_index, size_t node_index) {
    Agent& agent = agents_[agent_index];
    const size_t request_count = kSmallRequestCount + agent.piece_count;
    if (++agent.processed_count > request_count) {
      agent.duration_seconds = get_seconds() - agent.start_seconds;
      ++finished_count_;
    } else if (agent.processed_count == request_count) {
      start_computation({agent_index, node_index,
                         agent.piece_count * options_.piece_bytes * kWriteCpuSecondsPerByte,
                         /*thread_count=*/2 * kCoreCount});
    } else if (agent.processed_count == kSmallRequestCount) {
      for (size_t index = 0; index < std::min(nodes_.size(), agent.piece_count); ++index) {
        send_request(agent_index, index);
      }
    } else if (agent.requested_count < request_count) {
      send_request(agent_index, node_index);
    }
  }

  const StormOptions& options_;
  std::vector<Node> nodes_;
  std::vector<Machine> machines_;
  std::vector<Agent> agents_;  // In the order of their starts.
  std::vector<Computation> computations_;
  Milliseconds time_{0};
  SlotScheduler::RequestId last_id_ = 0;
  size_t finished_count_ = 0;
  StormResult result_;
};

}  // namespace

StormResult simulate_storm(const StormOptions& options) {
  return Storm(options).run();
}

}  // namespace weir::server
