#include <sys/stat.h>
#include <unistd.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>

#include "cli/empty_values.h"
#include "cli/server/dev_cluster/dev_cluster.h"
#include "cli/server/init_cluster.h"
#include "cli/server/recover.h"
#include "cli/server/resume.h"
#include "cli/server/setup/administrator_token.h"
#include "platform/memory_limit.h"
#include "platform/stop_signal.h"
#include "platform/tbb_lifetime.h"
#include "server/node/late_mount_detector.h"
#include "server/node/node.h"

namespace weir::cli {
namespace {

constexpr int kUsageExitCode = 2;
constexpr Milliseconds kHistoryPollInterval{200};

// The data directory has the content of every repository, which only token holders may read. So a
// node cannot read what root writes there, and opening the state database already writes.
void restrict_new_files_to_owner(const server::NodeConfig& config) {
  ::umask(S_IRWXG | S_IRWXO);
  const Path& directory = config.replica.data_directory;
  struct stat status{};
  if (::geteuid() == 0 && ::stat((directory / "lock").c_str(), &status) == 0 &&
      status.st_uid != 0) {
    throw Error(ErrorCode::invalid_input,
                "the node in {} runs as user {}, who could not read the files that root writes; "
                "run this command with sudo -u '#{}'",
                directory.string(), status.st_uid, status.st_uid);
  }
}

void run_node(const Path& config_path) {
  const server::NodeConfig config = server::load_node_config(config_path);
  restrict_new_files_to_owner(config);
  limit_allocator_retention();
  server::configure_logging(config.log, config.replica.self.name);
  catch_stop_signals();
  start_tbb_workers();
  while (!wait_for_stop_signal(Milliseconds(0))) {
    server::Node node(config);
    server::LateMountDetector mount_detector(node);
    while (!node.has_left_history() && !mount_detector.detect_mount() &&
           !wait_for_stop_signal(kHistoryPollInterval)) {
    }
    node.drain_requests();
  }
}

void add_run_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("run", "Run one node until SIGTERM");
  auto config_path = std::make_shared<std::string>();
  command->add_option("--config", *config_path, "The node's TOML configuration")
      ->type_name("FILE")
      ->required();
  command->callback([config_path] { run_node(*config_path); });
}

void add_dev_cluster_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "dev-cluster", "Run a cluster on this machine, one process per node, until Ctrl-C");
  auto options = std::make_shared<DevClusterOptions>();
  command->add_option("--dir", options->directory, "Data, configs and logs; reopened if it exists")
      ->type_name("DIRECTORY")
      ->required();
  command->add_option("--voters", options->voter_count, "Number of voters [3]")
      ->check(CLI::Range(size_t{1}, kMaxDevVoterCount));
  command->add_option("--edges", options->edge_count, "Number of edges [0]")
      ->check(CLI::Range(size_t{0}, kMaxDevEdgeCount));
  command->add_option("--repo", options->repository_names, "Create this repository if it is absent")
      ->type_name("NAME");
  command
      ->add_option("--base-port", options->base_port,
                   "The first of 100 ports to use; the first node serves on it [any free range]")
      ->check(CLI::Range(1, UINT16_MAX - kPortsPerCluster));
  command->add_option("--retention", options->retention, "How long old ref values are kept [14d]")
      ->type_name("DURATION");
  command->add_flag("--no-auth", options->is_authentication_disabled,
                    "Serve plain HTTP and let every local user do everything");
  command->add_flag("--object-store", options->has_object_store,
                    "Also start a local S3-compatible store, and keep large blob segments in it");
  command->add_option("--set", options->settings, "Set a configuration key on every node")
      ->type_name("KEY=VALUE");
  command->footer("Example:\n  weir-server dev-cluster --dir /tmp/weir --repo game --no-auth");
  command->callback([options] { run_dev_cluster(*options); });
}

void add_init_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "init", "Create the certificates and configurations of a cluster, or of more nodes for it");
  auto options = std::make_shared<InitOptions>();
  command
      ->add_option("--dir", options->directory, "Holds the authority, and one directory per node")
      ->type_name("DIRECTORY")
      ->required();
  command->add_option("--voter", options->voters, "A voter; it also uses the next two ports [7443]")
      ->type_name("NAME=HOST[:PORT]");
  command->add_option("--edge", options->edges, "An edge")->type_name("NAME=HOST[:PORT]");
  command
      ->add_option("--alias", options->aliases,
                   "Another name of every node, also of those added later")
      ->type_name("HOST");
  command->add_option("--data-directory", options->data_directory, "On each node [/var/lib/weir]")
      ->type_name("DIRECTORY");
  command->footer(
      "Example:\n  weir-server init --dir cluster --voter a=a.example.com b=b.example.com "
      "c=c.example.com");
  command->callback([options] { init_cluster(*options); });
}

void add_token_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("token", "Print a new administrator token, using a running node's key");
  struct Options {
    std::string config_path;
    std::string identity;
    std::string lifetime = "90d";
  };
  auto options = std::make_shared<Options>();
  command->add_option("IDENTITY", options->identity, "Who uses the token")->required();
  command->add_option("--config", options->config_path, "The node's TOML configuration")
      ->type_name("FILE")
      ->required();
  command->add_option("--lifetime", options->lifetime, "The time until it expires [90d]");
  command->callback([options] {
    fmt::print("{}\n", create_administrator_token(server::load_node_config(options->config_path),
                                                  options->identity, options->lifetime));
  });
}

void add_recover_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "recover",
      "Begin a new history from one stopped voter, after a lost quorum or from a disk image");
  auto options = std::make_shared<RecoverOptions>();
  command->add_option("--config", options->config_path, "The voter's TOML configuration")
      ->type_name("FILE")
      ->required();
  command->add_flag("--accept-data-loss", options->is_confirmed,
                    "Recover, with --replace or --clone; without this, only say what would be kept "
                    "and what may be lost");
  command->add_flag("--drop-absent-segments", options->drops_absent_segments,
                    "Roll a repository back to before the first segment that this voter lacks");
  command
      ->add_flag("--clone", options->is_declared_clone,
                 "Make a copy, and let the old cluster go on")
      ->excludes(command->add_flag("--replace", options->is_declared_replacement,
                                   "Take the place of the old cluster, and stop its voters"));
  command->add_flag("--drop-entries-after-gap", options->may_drop_entries_after_gap,
                    "Recover even if damage has cut the stored state off from later log entries");
  command->add_flag("--shorten-retention", options->may_shorten_retention,
                    "Recover even if this voter's retention is shorter than the cluster's");
  command->callback([options] {
    restrict_new_files_to_owner(server::load_node_config(options->config_path));
    recover_cluster(*options);
  });
}

void add_resume_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "resume",
      "Declare that a running voter's disk is no old image, so that a majority can serve");
  auto config_path = std::make_shared<std::string>();
  command->add_option("--config", *config_path, "The voter's TOML configuration")
      ->type_name("FILE")
      ->required();
  command->footer(
      "After a power loss with a dead voter, run it on each of a majority of the voters. It loses\n"
      "nothing, provided that none of their disks was restored from an image.");
  command->callback([config_path] { resume_voter(*config_path); });
}

int run(int argument_count, char** arguments) {
  CLI::App app("Weir: a replicated Git server", "weir-server");
  try {
    app.set_version_flag("--version", "weir-server " WEIR_VERSION);
    add_run_command(app);
    add_dev_cluster_command(app);
    add_resume_command(app);
    add_recover_command(app);
    add_init_command(app);
    add_token_command(app);
    app.require_subcommand(1);
    refuse_empty_values(app);
    app.parse(argument_count, arguments);
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : kUsageExitCode;
  } catch (const std::exception& error) {
    fmt::print(stderr, "weir-server: {}\n", error.what());
    return to_error(error).get_code() == ErrorCode::invalid_input ? kUsageExitCode : EXIT_FAILURE;
  }
}

}  // namespace
}  // namespace weir::cli

int main(int argument_count, char** arguments) {
  weir::keep_tbb_workers_until_exit();
  // A closed socket or a file size limit then fails the write, and does not kill the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return weir::cli::run(argument_count, arguments);
}
