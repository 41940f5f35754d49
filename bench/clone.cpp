#include "bench/clone.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "bench/clients/working_tree_check.h"
#include "bench/import.h"
#include "bench/measure/process_usage.h"

namespace weir::bench {
namespace {

constexpr Milliseconds kClientSampleInterval{20};
constexpr Milliseconds kServerSampleInterval{100};

class CloneBenchmark {
 public:
  CloneBenchmark(const Deployment& deployment, const CloneOptions& options)
      : deployment_(deployment),
        options_(options),
        source_(options.source, options.programs.git),
        branch_(source_.run_git({"symbolic-ref", "--short", "HEAD"})),
        tip_(source_.resolve_commit("HEAD")),
        profile_(source_.read_profiles(tip_, options.profile).front()),
        work_directory_(options.work_directory),
        result_(deployment.describe_benchmark("clone")) {}

  Json run_phases() {
    result_["client_kind"] = get_client_name(options_.client_kind);
    result_["client_count"] = options_.client_count;
    result_["filter"] = options_.filter;
    result_["profile"] = profile_.name;
    result_["git_version"] = source_.run_git({"version"});
    result_["import"] = import_source(deployment_, source_);
    spdlog::info("cloning");
    measure_clones();
    spdlog::info("verifying");
    verify_clones();
    failures_.add_to_result(result_);
    return result_;
  }

 private:
  std::vector<Arguments> make_commands(size_t index) const {
    const std::string url = deployment_.get_repository_url(index);
    const std::string name = std::to_string(index);
    Arguments options{"--branch", branch_};
    if (options_.client_kind == ClientKind::weir) {
      options.insert(options.end(), {"--filter", options_.filter});
      return {make_weir_clone_command(options_.programs, url, name, profile_, options)};
    }
    if (!options_.filter.empty()) {
      options.push_back("--filter=" + options_.filter);
    }
    std::vector<Arguments> commands =
        make_git_checkout_commands(options_.programs, name, profile_, branch_);
    commands.insert(commands.begin(), make_git_clone_command(options_.programs, url, name,
                                                             options_.client_count, options));
    return commands;
  }

  void measure_clones() {
    const MemorySampler server_memory(deployment_.get_pids(), kServerSampleInterval);
    const MemorySampler client_memory({getpid()}, kClientSampleInterval);
    const ServerUsage usage_before = deployment_.read_usage();
    const double client_cpu_before = read_children_cpu_seconds();
    Samples samples;
    run_on_threads(options_.client_count, options_.client_count, [&](size_t index) {
      samples.measure_call([&] {
        for (const Arguments& command : make_commands(index)) {
          run_program(command, work_directory_.get_path());
        }
      });
    });
    const ServerUsage usage = deployment_.read_usage() - usage_before;
    const auto count = static_cast<double>(options_.client_count);
    result_["clone"] = samples.summarize_samples();
    result_["per_clone"] = {
        {"client_cpu_seconds", (read_children_cpu_seconds() - client_cpu_before) / count},
        {"server_cpu_seconds", usage.cpu_seconds / count},
        {"bytes", usage.sent_bytes / options_.client_count},
        {"requests", static_cast<double>(usage.request_count) / count}};
    result_["client_peak_anonymous_bytes"] = client_memory.get_peak_bytes();
    result_["server_peak_anonymous_bytes"] = server_memory.get_peak_bytes();
  }

  void verify_clones() {
    Arguments count_command{"rev-list", "--count", tip_.to_hex()};
    if (options_.verifies_trees) {
      // A missing tree must not be fetched on demand. It is left out, and so lowers the count.
      count_command.insert(count_command.end(),
                           {"--objects", "--filter=blob:none", "--missing=allow-any"});
    }
    const std::string expected_count = source_.run_git(count_command) + "\n";
    count_command.insert(count_command.begin(), options_.programs.git);
    const std::vector<ListedFile> files = source_.list_files(tip_);
    run_on_threads(options_.client_count, get_core_count(), [&](size_t index) {
      failures_.try_run([&] {
        const Path directory = work_directory_.get_path() / std::to_string(index);
        verify_working_tree(options_.programs, directory, tip_, files, profile_.profile);
        if (const std::string count = run_program(count_command, directory);
            count != expected_count) {
          throw Error(ErrorCode::corruption, "clone {} has {} objects in its history, expected {}",
                      index, std::stoull(count), std::stoull(expected_count));
        }
      });
    });
  }

  const Deployment& deployment_;
  const CloneOptions& options_;
  const SourceRepository source_;
  const std::string branch_;
  const git::ObjectId tip_;
  const NamedProfile profile_;
  const TemporaryDirectory work_directory_;
  FailureLog failures_;
  Json result_;
};

}  // namespace

Json run_clone(const Deployment& deployment, const CloneOptions& options) {
  return CloneBenchmark(deployment, options).run_phases();
}

}  // namespace weir::bench
