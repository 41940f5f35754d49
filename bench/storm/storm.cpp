#include "bench/storm/storm.h"

#include <spdlog/spdlog.h>

#include <barrier>
#include <map>
#include <nlohmann/json.hpp>

#include "bench/measure/core_partition.h"
#include "bench/measure/process_usage.h"
#include "bench/storm/assignments.h"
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
        source_(options.source, options.programs.git),
        work_directory_(options.work_directory),
        scenario_{.source = source_,
                  .deployment = deployment,
                  .programs = options.programs,
                  .work_directory = std::filesystem::absolute(work_directory_.get_path()),
                  .agent_count = options.client_count,
                  .old_tip = source_.resolve_commit(options.old_tip),
                  .target = source_.resolve_commit(options.target),
                  .target_files = source_.list_files(scenario_.target)},
        assignments_(draw_assignments(scenario_, options)),
        result_(deployment.describe_benchmark("storm")) {}

  Json run_phases() {
    describe_scenario();
    deployment_.create_repository(source_.get_algorithm(), kStormBranch);
    spdlog::info("uploading the old tip {}", scenario_.old_tip);
    push_branch(scenario_.old_tip);
    spdlog::info("preparing {} agents", assignments_.size());
    prepare_agents();
    deployment_.wait_until_idle();
    BackgroundLoad load(deployment_, options_.background_load,
                        uses_native_protocol(options_.client_kinds.front()),
                        list_shuffled_blobs(scenario_, options_.seed), kStormRef, failures_);
    // The background load times the servers, so it must not wait for a core behind the agents.
    cores_.bind_to_server_cores();
    measure_idle_phase(load);
    measure_merge_push();
    spdlog::info("syncing to {}", scenario_.target);
    measure_storm(load);
    cores_.bind_to_all_cores();
    spdlog::info("verifying");
    verify_agents();
    failures_.add_to_result(result_);
    return result_;
  }

 private:
  void describe_scenario() {
    for (const ClientKind kind : options_.client_kinds) {
      result_["client_kinds"].push_back(get_client_name(kind));
    }
    result_["client_count"] = assignments_.size();
    result_["server_core_count"] = options_.server_core_count;
    result_["profiles"] = options_.profile_prefix;
    result_["git_version"] = source_.run_git({"version"});
  }

  void push_branch(const git::ObjectId& commit) {
    source_.push_refs(deployment_.get_repository_url(0), {fmt::format("{}:{}", commit, kStormRef)});
  }

  void prepare_agents() {
    if (std::ranges::count(options_.client_kinds, ClientKind::git) > 0) {
      create_git_template(scenario_, deployment_.get_repository_url(0));
    }
    for (const Assignment& assignment : assignments_) {
      const bool has_workspace =
          assignment.kind == ClientKind::weir || assignment.kind == ClientKind::git;
      agents_.push_back(has_workspace ? create_workspace_agent(scenario_, assignment)
                                      : create_light_agent(scenario_, assignment));
    }
    run_on_threads(agents_.size(), get_core_count(),
                   [this](size_t index) { agents_[index]->prepare_base(); });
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
    const double program_cpu_before = read_children_cpu_seconds();
    const double own_cpu_before = read_own_cpu_seconds();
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
        {"program_cpu_seconds", divide_by_agents(read_children_cpu_seconds() - program_cpu_before)},
        {"bench_cpu_seconds", divide_by_agents(read_own_cpu_seconds() - own_cpu_before)}};
    result_["server_peak_anonymous_bytes"] = server_memory.get_peak_bytes();
  }

  // Times count from one instant, so they include the wait for a core.
  void sync_agents() {
    Clock::time_point start;
    std::barrier start_barrier(static_cast<ptrdiff_t>(agents_.size()),
                               [&start]() noexcept { start = Clock::now(); });
    Samples samples;
    std::map<ClientKind, Samples> samples_by_kind;
    for (const ClientKind kind : options_.client_kinds) {
      samples_by_kind.try_emplace(kind);
    }
    run_on_threads(agents_.size(), agents_.size(), [&](size_t index) {
      cores_.bind_to_agent_cores();
      start_barrier.arrive_and_wait();
      if (failures_.try_run([&] { agents_[index]->sync_to_target(); })) {
        const double seconds = get_seconds_since(start);
        samples.add_sample(seconds);
        samples_by_kind.at(assignments_[index].kind).add_sample(seconds);
      } else {
        agents_[index].reset();
      }
    });
    result_["checkout"] = samples.summarize_samples();
    if (samples_by_kind.size() > 1) {
      for (const auto& [kind, kind_samples] : samples_by_kind) {
        result_["checkout_by_kind"][get_client_name(kind)] = kind_samples.summarize_samples();
      }
    }
  }

  void verify_agents() {
    std::atomic<size_t> verified_count = 0;
    run_on_threads(agents_.size(), get_core_count(), [&](size_t index) {
      if (agents_[index] && failures_.try_run([&] { agents_[index]->verify_result(); })) {
        ++verified_count;
      }
    });
    result_["verified_count"] = verified_count.load();
  }

  const Deployment& deployment_;
  const StormOptions& options_;
  const CorePartition cores_;
  const SourceRepository source_;
  const TemporaryDirectory work_directory_;
  const Scenario scenario_;
  const std::vector<Assignment> assignments_;
  // Parallel to `assignments_`. An agent whose sync failed is null.
  std::vector<std::unique_ptr<Agent>> agents_;
  FailureLog failures_;
  Json result_;
};

}  // namespace

Json run_storm(const Deployment& deployment, const StormOptions& options) {
  return Storm(deployment, options).run_phases();
}

}  // namespace weir::bench
