#include "client/following/follow_service.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>

#include "client/daemon/daemon_client.h"
#include "platform/process.h"
#include "util/schema.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kTickInterval{1};
constexpr std::chrono::seconds kFirstRestartDelay{2};
constexpr std::chrono::minutes kMaxRestartDelay{2};

}  // namespace

FollowService::FollowService(LocalServer& server)
    : task_("following", kTickInterval, [this](const std::stop_token&) { supervise_jobs(); }) {
  for (const std::string_view method : {kFollowMethod, kFollowNowMethod}) {
    server.add_handler(std::string(method), [this, method](ByteView body, const std::stop_token&) {
      add_request(body, method == kFollowNowMethod);
      return Bytes();
    });
  }
}

void FollowService::add_request(ByteView body, bool is_urgent) {
  const auto request = parse_message<proto::WorkspaceRequest>(body);
  const std::scoped_lock lock(mutex_);
  Job& job = jobs_[request.workspace_id()];
  job.request = request;
  job.is_requested = true;
  job.is_urgent |= is_urgent;
  task_.wake();
}

bool FollowService::has_work() const {
  const std::scoped_lock lock(mutex_);
  return !jobs_.empty();
}

void FollowService::add_status(nlohmann::json& status) const {
  nlohmann::json& followers = status["followers"] = nlohmann::json::array();
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, job] : jobs_) {
    followers.push_back({{"path", job.request.work_tree()},
                         {"pid", job.process ? nlohmann::json(job.process->get_pid()) : nullptr}});
  }
}

void FollowService::supervise_jobs() {
  const std::scoped_lock lock(mutex_);
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    entry = supervise_job(entry->second) ? std::next(entry) : jobs_.erase(entry);
  }
}

bool FollowService::supervise_job(Job& job) {
  if (const auto exit = job.process ? job.process->check_exit() : std::nullopt) {
    job.process.reset();
    if (exit->code == 0 && !job.is_requested) {
      return false;
    }
    if (!job.backoff || Clock::now() - job.start_time > 2 * kMaxRestartDelay) {
      job.backoff.emplace(kFirstRestartDelay, kMaxRestartDelay);
    }
    job.start_time = get_deadline_after(job.backoff->get_next_delay());
  }
  const bool is_urgent = std::exchange(job.is_urgent, false);
  if (job.process && is_urgent) {
    std::ignore = ::write(job.wake_pipe.get(), "\n", 1);  // A full pipe wakes the process too.
  } else if (!job.process && (is_urgent || Clock::now() >= job.start_time)) {
    start_process(job);
  }
  return true;
}

void FollowService::start_process(Job& job) {
  job.is_requested = false;
  job.start_time = get_deadline_after(kMaxRestartDelay);  // In case it cannot be started.
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    throw_system_error("create", "a pipe");
  }
  const FileDescriptor input(descriptors[0]);
  job.wake_pipe = FileDescriptor(descriptors[1]);
  const proto::WorkspaceRequest& request = job.request;
  job.process = std::make_unique<ChildProcess>(ProcessOptions{
      .arguments = {get_weir_program_path(), "daemon", "follow", "--", request.work_tree(),
                    request.workspace_id(), std::to_string(request.umask())},
      .added_environment = {request.environment().begin(), request.environment().end()},
      .is_environment_inherited = false,
      .input_descriptor = input.get(),
      .parent_death_signal = SIGKILL});
  job.start_time = Clock::now();
}

}  // namespace weir::client
