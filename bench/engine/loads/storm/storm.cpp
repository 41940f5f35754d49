#include "bench/engine/loads/storm/storm.h"

#include <spdlog/spdlog.h>

#include <barrier>
#include <nlohmann/json.hpp>

#include "bench/engine/loads/storm/assignments.h"
#include "bench/engine/measure/core_partition.h"
#include "bench/engine/measure/process_usage.h"
#include "git/tree.h"

namespace weir::bench {
namespace {

constexpr Milliseconds kMemorySampleInterval{250};

std::vector<git::ObjectId> list_shuffled_blobs(const Scenario& scenario, uint64_t seed) {
  std::vector<git::ObjectId> ids;
  for (const ListedFile& file : scenario.source.list_files(scenario.old_tip)) {
    if (file.mode != git::kModeGitlink) {
      ids.push_back(file.id);
    }
  }
  Random(seed).shuffle_elements(ids);
  return ids;
}

class Storm {
 public:
  Storm(const Deployment& deployment, const StormOptions& options)
      : deployment_(deployment),
        options_(options),
        cores_(options.server_core_count),
        source_(options.source),
        scenario_{.source = source_,
                  .deployment = deployment,
                  .options = options,
                  .slices = slices_,
                  .uses_native_protocol = options.client == "light",
                  .old_tip = source_.resolve_commit(options.old_tip),
                  .target = source_.resolve_commit(options.target)},
        assignments_(draw_assignments(scenario_, options)) {}

  Json run_phases() {
    deployment_.create_repository(source_.get_algorithm(), kStormBranch);
    spdlog::info("uploading the old tip {}", scenario_.old_tip);
    push_branch(scenario_.old_tip);
    spdlog::info("preparing {} agents", assignments_.size());
    prepare_agents();
    deployment_.wait_until_idle();
    BackgroundLoad load(deployment_, options_.background_load, scenario_.uses_native_protocol,
                        list_shuffled_blobs(scenario_, options_.seed), kStormRef, failures_);
    // The background load times the servers, so it must not wait for a core behind the agents.
    cores_.bind_to_server_cores();
    measure_idle_phase(load);
    measure_merge_push();
    spdlog::info("syncing to {}", scenario_.target);
    measure_storm(load);
    spdlog::info("verifying the history");
    cores_.bind_to_agent_cores();
    slices_.verify_slices(source_, failures_);
    failures_.add_to_result(result_);
    return result_;
  }

 private:
  void push_branch(const git::ObjectId& commit) {
    source_.push_refs(deployment_.get_repository_url(0), {fmt::format("{}:{}", commit, kStormRef)});
  }

  void prepare_agents() {
    agents_.resize(assignments_.size());
    // The clones of one profile need the same blobs.
    const auto find_first_equal = [&](size_t index) -> size_t {
      const auto has_same_profile = [&](const Assignment& other) {
        return other.profile.get_directories() == assignments_[index].profile.get_directories();
      };
      return options_.is_clone
                 ? std::ranges::find_if(assignments_, has_same_profile) - assignments_.begin()
                 : index;
    };
    run_on_threads(agents_.size(), get_core_count(), [&](size_t index) {
      if (find_first_equal(index) == index) {
        agents_[index].emplace(scenario_, assignments_[index]);
      }
    });
    for (size_t index = 0; index < agents_.size(); ++index) {
      if (!agents_[index]) {
        agents_[index].emplace(*agents_[find_first_equal(index)], assignments_[index].url);
      }
    }
  }

  void measure_idle_phase(BackgroundLoad& load) {
    BackgroundLoad::Latencies latencies;
    const ServerUsage usage_before = deployment_.read_usage();
    const Clock::time_point start = Clock::now();
    load.run_during(latencies, [this] { std::this_thread::sleep_for(options_.idle_duration); });
    const double cpu_seconds = (deployment_.read_usage() - usage_before).cpu_seconds;
    result_["idle"] = {{"server_cpu_seconds_per_second", cpu_seconds / get_seconds_since(start)},
                       {"blob_read", latencies.reads.summarize_samples()},
                       {"push", latencies.pushes.summarize_samples()}};
  }

  void measure_merge_push() {
    const ServerUsage usage_before = deployment_.read_usage();
    const Clock::time_point start = Clock::now();
    push_branch(scenario_.target);
    const double wall_seconds = get_seconds_since(start);
    result_["merge_push"] = {
        {"wall_seconds", wall_seconds},
        {"server_cpu_seconds", (deployment_.read_usage() - usage_before).cpu_seconds}};
  }

  void measure_storm(BackgroundLoad& load) {
    const MemorySampler server_memory(deployment_.get_pids(), kMemorySampleInterval);
    const Traffic load_before = load.get_traffic();
    const ServerUsage usage_before = deployment_.read_usage();
    const double own_cpu_before = read_own_cpu_seconds();
    const uint64_t connections_before = read_accepted_connection_count();
    BackgroundLoad::Latencies latencies;
    load.run_during(latencies, [this] { sync_agents(); });

    const ServerUsage usage = deployment_.read_usage() - usage_before;
    const Traffic load_after = load.get_traffic();
    const auto divide_by_agents = [this](auto total) {
      return static_cast<double>(total) / static_cast<double>(agents_.size());
    };
    result_["loaded"] = {{"blob_read", latencies.reads.summarize_samples()},
                         {"push", latencies.pushes.summarize_samples()}};
    result_["per_checkout"] = {
        {"server_cpu_seconds", divide_by_agents(usage.cpu_seconds)},
        {"bytes", divide_by_agents(usage.sent_bytes) -
                      divide_by_agents(load_after.received_bytes - load_before.received_bytes)},
        {"requests", divide_by_agents(usage.request_count) -
                         divide_by_agents(load_after.request_count - load_before.request_count)},
        {"connections", divide_by_agents(read_accepted_connection_count() - connections_before)},
        {"bench_cpu_seconds", divide_by_agents(read_own_cpu_seconds() - own_cpu_before)}};
    result_["server_peak_anonymous_bytes"] = server_memory.get_peak_bytes();
  }

  // Times count from one instant, so they include the wait for a core.
  void sync_agents() {
    Clock::time_point start;
    std::barrier start_barrier(static_cast<ptrdiff_t>(agents_.size()),
                               [&start]() noexcept { start = Clock::now(); });
    Samples samples;
    run_on_threads(agents_.size(), agents_.size(), [&](size_t index) {
      cores_.bind_to_agent_cores();
      start_barrier.arrive_and_wait();
      if (failures_.try_run([&] { agents_[index]->sync_to_target(); })) {
        samples.add_sample(get_seconds_since(start));
      }
    });
    result_["checkout"] = samples.summarize_samples();
  }

  const Deployment& deployment_;
  const StormOptions& options_;
  const CorePartition cores_;
  const SourceRepository source_;
  SliceLog slices_;
  const Scenario scenario_;
  const std::vector<Assignment> assignments_;
  std::vector<std::optional<Agent>> agents_;
  FailureLog failures_;
  Json result_;
};

}  // namespace

Json run_storm(const Deployment& deployment, const StormOptions& options) {
  return Storm(deployment, options).run_phases();
}

}  // namespace weir::bench
