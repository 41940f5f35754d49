#include "cli/server/dev_cluster/node_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace weir::cli {
namespace {

// For what follows the drain: stopping etcd and syncing the state.
constexpr std::chrono::seconds kExitTimeout{15};
constexpr Milliseconds kExitPollInterval{10};

pid_t start_process(const LocalNode& node) {
  const File input = File::open("/dev/null", O_RDONLY);
  const File log = File::open(node.log_path, O_WRONLY | O_CREAT | O_APPEND);
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  const pid_t pid = ::fork();
  if (pid < 0) {
    throw_system_error("start", node.config.replica.self.name);
  }
  if (pid == 0) {
    ::setpgid(0, 0);
    ::prctl(PR_SET_PDEATHSIG, SIGTERM);
    ::dup2(input.get_descriptor(), STDIN_FILENO);
    ::dup2(log.get_descriptor(), STDOUT_FILENO);
    ::dup2(log.get_descriptor(), STDERR_FILENO);
    ::execl(program.c_str(), program.c_str(), "run", "--config", node.config_path.c_str(), nullptr);
    ::_exit(EXIT_FAILURE);
  }
  return pid;
}

}  // namespace

NodeProcess::NodeProcess(const LocalNode& node)
    : drain_timeout_(node.config.drain_timeout), pid_(start_process(node)) {}

NodeProcess::~NodeProcess() {
  request_stop();
  const Deadline deadline = get_deadline_after(drain_timeout_ + kExitTimeout);
  while (is_running()) {
    if (Clock::now() > deadline) {
      ::killpg(pid_, SIGKILL);
    }
    std::this_thread::sleep_for(kExitPollInterval);
  }
}

bool NodeProcess::is_running() {
  has_exited_ = has_exited_ || ::waitpid(pid_, nullptr, WNOHANG) != 0;
  return !has_exited_;
}

void NodeProcess::request_stop() {
  if (is_running() && !std::exchange(is_stop_requested_, true)) {
    ::kill(pid_, SIGTERM);
    ::killpg(pid_, SIGCONT);  // In case it has been paused.
  }
}

}  // namespace weir::cli
