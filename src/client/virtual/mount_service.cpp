#include "client/virtual/mount_service.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "client/daemon/daemon_client.h"
#include "client/location/workspace_id.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/mount_process.h"
#include "platform/child_process.h"
#include "platform/process.h"
#include "util/schema.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A process that crashes more often than this is left to the next command.
constexpr int kMaxRestartCount = 5;
constexpr std::chrono::minutes kRestartCountPeriod{1};
// A start replays the journal, and may wait for weir.retryTimeout.
constexpr Milliseconds kStartTimeout = std::chrono::minutes(10);

// Returns when the process serves, and throws its error otherwise.
std::unique_ptr<ChildProcess> start_mount_process(const proto::WorkspaceRequest& request) {
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    throw_system_error("create", "a pipe");
  }
  File reports(FileDescriptor{pipe_ends[0]}, "the output of a mount process");
  FileDescriptor output(pipe_ends[1]);
  auto process = std::make_unique<ChildProcess>(ProcessOptions{
      .arguments = {get_weir_program_path(), "daemon", "serve-mount", request.work_tree(),
                    std::to_string(request.umask())},
      .added_environment = {request.environment().begin(), request.environment().end()},
      .is_environment_inherited = false,
      .output_descriptor = output.get(),
      .parent_death_signal = kDaemonDeathSignal});
  output = {};
  pollfd report_event{.fd = reports.get_descriptor(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&report_event, 1, static_cast<int>(kStartTimeout.count()))) == 0) {
    throw Error(ErrorCode::unavailable, "the mount process of {} has not started within {} ms",
                quote_text(request.work_tree()), kStartTimeout.count());
  }
  const Bytes report = read_all(reports, kMebibyte, "the report of a mount process");
  if (report != kMountReadyReport) {
    const size_t end = report.find(' ');
    throw Error(parse_error_code(report.substr(0, end)).value_or(ErrorCode::unavailable),
                "{}\nThe daemon's log is {}.",
                report.empty() ? "the mount process has ended" : report.substr(end + 1),
                quote_text(get_daemon_log_path().string()));
  }
  return process;
}

// A mount takes the token of each later command, which then also sends it for the pins.
void copy_token(const proto::WorkspaceRequest& source, proto::WorkspaceRequest& destination) {
  constexpr std::string_view kTokenPrefix = "WEIR_TOKEN=";
  const auto has_token = [&](const std::string& variable) {
    return variable.starts_with(kTokenPrefix) && variable != kTokenPrefix;
  };
  if (std::ranges::none_of(source.environment(), has_token)) {
    return;
  }
  const auto is_token_or_binding = [&](const std::string& variable) {
    return variable.starts_with(kTokenPrefix) || variable.starts_with("WEIR_TOKEN_ORIGINS=");
  };
  auto& variables = *destination.mutable_environment();
  variables.erase(std::remove_if(variables.begin(), variables.end(), is_token_or_binding),
                  variables.end());
  for (const std::string& variable : source.environment()) {
    if (is_token_or_binding(variable)) {
      destination.add_environment(variable);
    }
  }
}

}  // namespace

MountService::MountService(LocalServer& server, PinRenewalService& pins) : pins_(pins) {
  server.add_handler(kMountMethod, [this](ByteView body, const std::stop_token&) {
    mount_workspace(parse_message<proto::WorkspaceRequest>(body));
    return Bytes();
  });
}

bool MountService::has_work() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(supervisors_,
                             [](const Supervisor& item) { return !item.is_finished; });
}

void MountService::add_status(nlohmann::json& status) const {
  nlohmann::json& mounts = status["mounts"] = nlohmann::json::array();
  const std::scoped_lock lock(mutex_);
  for (const Supervisor& supervisor : supervisors_) {
    if (const pid_t pid = supervisor.pid) {
      const Path& first_path = supervisor.first_work_tree;
      const auto path = find_mounted_workspace(supervisor.workspace_id, first_path);
      mounts.push_back({{"path", path.value_or(first_path)}, {"pid", pid}});
    }
  }
}

// If a process serves the workspace already, the new one reports that it is ready and exits.
void MountService::mount_workspace(const proto::WorkspaceRequest& request) {
  std::promise<void> first_start;
  std::future<void> result = first_start.get_future();
  {
    const std::scoped_lock lock(mutex_);
    supervisors_.remove_if([](const Supervisor& item) { return item.is_finished.load(); });
    Supervisor& supervisor = supervisors_.emplace_back(request.workspace_id(), request.work_tree());
    supervisor.thread = std::jthread([this, request, &supervisor, promise = std::move(first_start)](
                                         const std::stop_token& stop_token) mutable {
      supervise(request, supervisor, std::move(promise), stop_token);
      supervisor.is_finished = true;
    });
  }
  result.get();
}

void MountService::supervise(proto::WorkspaceRequest request, Supervisor& supervisor,
                             std::promise<void> first_start, const std::stop_token& stop_token) {
  std::unique_ptr<ChildProcess> process;
  try {
    process = start_mount_process(request);
  } catch (const std::exception&) {
    first_start.set_exception(std::current_exception());
    return;
  }
  supervisor.pid = process->get_pid();
  pins_.add_workspace(request);
  first_start.set_value();
  for (int restart_count = 1;; ++restart_count) {
    const Clock::time_point start = Clock::now();
    std::optional<std::stop_callback<std::function<void()>>> forward_stop;
    forward_stop.emplace(stop_token, [pid = process->get_pid()] {
      ::kill(pid, SIGTERM);
      ::kill(pid, SIGCONT);  // A paused process would keep the daemon from ending.
    });
    const int exit_code = process->wait_for_exit().code;
    forward_stop.reset();
    supervisor.pid = 0;
    restart_count = Clock::now() - start > kRestartCountPeriod ? 1 : restart_count;
    if (exit_code <= kSignalExitBase || stop_token.stop_requested() ||
        restart_count > kMaxRestartCount) {
      return;
    }
    const auto work_tree = find_workspace(request.workspace_id(), request.work_tree());
    if (!work_tree) {
      return;
    }
    request.set_work_tree(work_tree->string());
    copy_token(pins_.find_request(request.workspace_id()).value_or(proto::WorkspaceRequest()),
               request);
    spdlog::error("the process of {} ended with status {}; starting it again",
                  quote_text(request.work_tree()), exit_code);
    try {
      process = start_mount_process(request);
    } catch (const std::exception& error) {
      spdlog::error("{}", error.what());
      return;
    }
    supervisor.pid = process->get_pid();
  }
}

}  // namespace weir::client
