// weir-bench, the engine of bench/run: it generates repositories and load. Each subcommand prints
// the metrics of one sample, as a JSON object of numbers.

#include <absl/strings/str_replace.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "bench/engine/floor/floor_streams.h"
#include "bench/engine/generator/generate.h"
#include "bench/engine/generator/plan.h"
#include "bench/engine/loads/chunk_filler.h"
#include "bench/engine/loads/follow/follow.h"
#include "bench/engine/loads/poll.h"
#include "bench/engine/loads/push.h"
#include "bench/engine/loads/storm/storm.h"
#include "util/text.h"

namespace weir::bench {
namespace {

constexpr size_t kMaxClientCount = 20'000;
constexpr uint32_t kMaxCommitCount = 20'000'000;
constexpr uint32_t kMaxFileCount = 20'000'000;
constexpr uint32_t kMaxRefCount = 10'000'000;

struct GenerateOptions {
  Path directory;
  DeploymentOptions deployment;
  std::string preset = "small";
  std::string object_format = "sha1";
  uint64_t seed = 1;
  std::optional<uint32_t> commit_count;
  std::optional<uint32_t> file_count;
  std::optional<uint32_t> ref_count;
  uint32_t extra_merge_count = 0;
  bool ends_before_merge = false;
  std::optional<std::string> size;
  std::optional<std::string> large_file_size;
};

Json run_generate(const GenerateOptions& options) {
  Shape shape = get_presets().at(options.preset);
  shape.seed = options.seed;
  shape.commit_count = options.commit_count.value_or(shape.commit_count);
  shape.file_count = options.file_count.value_or(shape.file_count);
  shape.ref_count = options.ref_count.value_or(shape.ref_count);
  shape.extra_merge_count = options.extra_merge_count;
  shape.ends_before_merge = options.ends_before_merge;
  if (options.size) {
    if (shape.art_file_fraction == 0) {
      throw Error(ErrorCode::invalid_input, "--size scales art, and preset {} has none",
                  options.preset);
    }
    shape.blob_bytes = parse_byte_count(*options.size);
  }
  if (options.large_file_size) {
    shape.large_file_bytes = parse_byte_count(*options.large_file_size);
  }
  const git::HashAlgorithm algorithm = git::parse_hash_algorithm(options.object_format);
  return options.directory.empty()
             ? push_generated_repository(shape, algorithm, Deployment(options.deployment))
             : generate_repository(shape, algorithm, options.directory);
}

void add_generate_command(CLI::App& app, Json& result) {
  auto options = std::make_shared<GenerateOptions>();
  CLI::App& command = *app.add_subcommand("generate", "Write a seeded bare Git repository");
  CLI::Option_group& target = *command.add_option_group("target");
  target.add_option("directory", options->directory, "The repository to create");
  target.add_option("--url", options->deployment.node_urls, "Push it to this Weir node instead")
      ->expected(1)
      ->allow_extra_args(false);
  target.require_option(1);
  command.add_option("--repo", options->deployment.repository, "With --url: its name there");
  command.add_option("--preset", options->preset)->check(CLI::IsMember(get_presets()));
  command.add_option("--seed", options->seed);
  command.add_option("--object-format", options->object_format, "sha1 or sha256");
  command.add_option("--commits", options->commit_count)
      ->check(CLI::Range(kMinCommitCount, kMaxCommitCount));
  command.add_option("--files", options->file_count)
      ->check(CLI::Range(kMinFileCount, kMaxFileCount));
  command.add_option("--refs", options->ref_count)->check(CLI::Range(kMaxRefCount));
  command.add_option("--extra-merges", options->extra_merge_count, "Repeats the final merge")
      ->check(CLI::Range(100));
  CLI::Option* size =
      command.add_option("--size", options->size, "Total size of all blob versions, such as 5GiB");
  command
      .add_option("--large-file", options->large_file_size,
                  "The size of one art file that the final merge changes")
      ->excludes(size);
  command
      .add_flag("--before-merge", options->ends_before_merge,
                "Omit the final merge and its parents")
      ->excludes(size);
  command.callback([options, &result] { result = run_generate(*options); });
}

// Adds a subcommand that calls `run` with the servers that its options name.
template <typename Options>
std::pair<CLI::App&, Options&> add_benchmark(CLI::App& app, const std::string& name,
                                             const std::string& description,
                                             Json (*run)(const Deployment&, const Options&),
                                             Json& result) {
  auto servers = std::make_shared<DeploymentOptions>();
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(name, description);
  CLI::Option* cluster = command.add_option("--cluster", servers->cluster_file,
                                            "cluster.json of a dev-cluster or of the Git peer");
  command.add_option("--url", servers->node_urls, "A Weir node; repeat it for each")
      ->excludes(cluster);
  command.add_option("--repo", servers->repository, "The repository, created if it is absent");
  command.callback([=, &result] { result = run(Deployment(*servers), *options); });
  return {command, *options};
}

void add_duration_option(CLI::App& command, const std::string& name, Milliseconds& duration,
                         const std::string& description) {
  const auto assign = [&duration](const std::string& text) { duration = parse_duration(text); };
  command.add_option_function<std::string>(name, assign, description)
      ->default_str(format_duration(duration));
}

void add_count_option(CLI::App& command, const std::string& name, size_t& count) {
  command.add_option(name, count)->check(CLI::Range(size_t{1}, kMaxClientCount));
}

void add_storm_command(CLI::App& app, Json& result) {
  auto [command, options] =
      add_benchmark(app, "storm", "Sync many clients to one merge at once", run_storm, result);
  command
      .add_option("--source", options.source, "The bare repository to upload and verify against")
      ->required()
      ->check(CLI::ExistingDirectory);
  add_count_option(command, "--clients", options.client_count);
  command.add_option("--client", options.client, "The native protocol, or stock Git's requests")
      ->check(CLI::IsMember({"light", "light-git"}));
  add_count_option(command, "--bases", options.base_count);
  command.add_flag("--shallow", options.is_shallow, "The clients have a depth of 1");
  command.add_flag("--clone", options.is_clone, "The clients have no base");
  command.add_option("--filter", options.filter, "Of the clients that use the native protocol")
      ->check(CLI::IsMember({"blob:none", "tree:0"}));
  command.add_option("--profiles", options.profile_prefix,
                     "The prefix of the profiles' names; '' checks out the whole tree");
  command.add_option("--old-tip", options.old_tip, "The newest base, as a revision of the source");
  command.add_option("--target", options.target, "The revision that every client syncs to");
  command.add_option("--seed", options.seed);
  add_duration_option(command, "--read-interval", options.background_load.read_interval,
                      "Between background reads; 0s turns them off");
  add_duration_option(command, "--push-interval", options.background_load.push_interval,
                      "Between background pushes; 0s turns them off");
  command.add_option("--server-cores", options.server_core_count,
                     "Keep the agents off the first N cores, to which the servers should be bound");
  add_duration_option(command, "--idle", options.idle_duration,
                      "How long the background load is measured alone");
}

void add_push_command(CLI::App& app, Json& result) {
  auto [command, options] =
      add_benchmark(app, "push", "Push small commits to distinct refs", run_push, result);
  add_count_option(command, "--clients", options.client_count);
  command.add_option("--source", options.source, "A bare repository to upload first")
      ->check(CLI::ExistingDirectory);
  add_duration_option(command, "--duration", options.duration, "How long to push");
  command.add_option("--start-ref", options.start_ref, "Where the new branches start");
}

void add_poll_command(CLI::App& app, Json& result) {
  auto [command, options] =
      add_benchmark(app, "poll", "Poll one ref on many open connections", run_poll, result);
  add_count_option(command, "--connections", options.connection_count);
  command.add_option("--refs", options.ref_count, "Refs are created up to this count")
      ->check(CLI::Range(kMaxRefCount));
  add_duration_option(command, "--interval", options.interval, "Between one connection's polls");
  add_duration_option(command, "--duration", options.duration, "How long to poll");
}

void add_follow_command(CLI::App& app, Json& result) {
  auto [command, options] =
      add_benchmark(app, "follow", "Follow a moving trunk with many clients", run_follow, result);
  command.add_option("--source", options.source, "The bare repository whose commits are pushed")
      ->required()
      ->check(CLI::ExistingDirectory);
  add_count_option(command, "--clients", options.client_count);
  command.add_option("--profiles", options.profile_prefix,
                     "The prefix of the profiles' names; '' follows the whole tree");
  command.add_option("--seed", options.seed);
  command.add_option("--pushes-per-day", options.pushes_per_day, "0: another process pushes");
  add_count_option(command, "--commits-per-push", options.commits_per_push);
  add_duration_option(command, "--duration", options.duration, "How long to measure");
}

void add_fill_command(CLI::App& app, Json& result) {
  auto [command, options] =
      add_benchmark(app, "fill", "Create a repository with many segments of tiny chunks",
                    fill_with_chunks, result);
  command.add_option("--segments", options.segment_count);
  command.add_option("--chunks", options.chunks_per_segment, "In each segment");
}

void add_read_chunks_command(CLI::App& app, Json& result) {
  auto [command, options] = add_benchmark(
      app, "read-chunks", "Read random chunks of a filled repository", read_random_chunks, result);
  command.add_option("--chunks", options.chunk_count, "In the repository")
      ->check(CLI::PositiveNumber);
  command.add_option("--reads", options.read_count);
  command.add_option("--seed", options.seed);
}

void add_floor_streams_command(CLI::App& app, Json& result) {
  auto options = std::make_shared<FloorStreamOptions>();
  CLI::App& command =
      *app.add_subcommand("floor-streams", "Write the files that weir-floor serves");
  command.add_option("--source", options->source)->required()->check(CLI::ExistingDirectory);
  command.add_option("--output", options->output_directory)->required();
  command.add_option("--target", options->target)->required();
  command.add_option("--bases", options->bases, "Commit ids, the newest first")->required();
  add_count_option(command, "--stripes", options->stripe_count);
  command.callback([options, &result] { result = write_floor_streams(*options); });
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Programs that start later ignore the user's and the system's Git configuration.
void isolate_git_configuration() {
  setenv("GIT_CONFIG_GLOBAL", "/dev/null", 1);
  setenv("GIT_CONFIG_NOSYSTEM", "1", 1);
  setenv("GIT_TERMINAL_PROMPT", "0", 1);
  setenv("no_proxy", "*", 1);
}

// {"a": {"b": 1}} becomes {"a.b": 1}.
Json flatten_metrics(const Json& result) {
  const Json values_by_pointer = result.flatten();
  Json metrics;
  for (const auto& [pointer, value] : values_by_pointer.items()) {
    metrics[absl::StrReplaceAll(pointer.substr(1), {{"/", "."}})] = value;
  }
  return metrics;
}

int run_main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("weir-bench"));
  spdlog::set_pattern("%T %v");
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  isolate_git_configuration();

  CLI::App app("The engine of bench/run: generates repositories and load.", "weir-bench");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  Json result;
  for (const auto add_command :
       {add_generate_command, add_storm_command, add_push_command, add_poll_command,
        add_follow_command, add_fill_command, add_read_chunks_command, add_floor_streams_command}) {
    add_command(app, result);
  }
  CLI11_PARSE(app, argument_count, arguments);
  fmt::print("{}\n", flatten_metrics(result).dump());
  return result.value("failure_count", 0) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace weir::bench

int main(int argument_count, char** arguments) {
  try {
    return weir::bench::run_main(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "weir-bench: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
