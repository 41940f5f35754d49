#include "cli/server/dev_cluster/node_process.h"

#include <csignal>
#include <thread>

namespace weir::cli {
namespace {

// For what follows the drain: stopping etcd and syncing the state.
constexpr std::chrono::seconds kExitTimeout{15};
constexpr Milliseconds kExitPollInterval{10};

ChildProcess start_process(const LocalNode& node) {
  const File input = File::open("/dev/null", OpenMode::read);
  const File log = File::open(node.log_path, OpenMode::append);
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  return ChildProcess({.arguments = {program, "run", "--config", node.config_path},
                       .input_descriptor = input.get_descriptor(),
                       .output_descriptor = log.get_descriptor(),
                       .error_descriptor = log.get_descriptor(),
                       .is_group_leader = true,
                       .parent_death_signal = SIGTERM});
}

}  // namespace

NodeProcess::NodeProcess(const LocalNode& node)
    : drain_timeout_(node.config.drain_timeout), process_(start_process(node)) {}

NodeProcess::~NodeProcess() {
  request_stop();
  const Deadline deadline = get_deadline_after(drain_timeout_ + kExitTimeout);
  while (is_running()) {
    if (Clock::now() > deadline) {
      ::killpg(get_pid(), SIGKILL);
    }
    std::this_thread::sleep_for(kExitPollInterval);
  }
}

void NodeProcess::request_stop() {
  if (is_running() && !std::exchange(is_stop_requested_, true)) {
    process_.send_signal(SIGTERM);
    ::killpg(get_pid(), SIGCONT);  // In case it has been paused.
  }
}

}  // namespace weir::cli
