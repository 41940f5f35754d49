#include "client/daemon/pin_renewal_service.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "client/daemon/daemon_client.h"
#include "client/location/workspace_id.h"
#include "platform/child_process.h"
#include "platform/process.h"
#include "util/retry.h"
#include "util/schema.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kTickInterval{1};
// The first run learns the server's retention period.
constexpr std::chrono::seconds kFirstDelay{2};
// The monotonic clock stops while a machine sleeps, so the renewal itself decides what is due.
constexpr std::chrono::hours kMaxInterval{1};
constexpr Milliseconds kExitPollInterval{20};

// Returns the interval, or nullopt after a failure.
std::optional<Milliseconds> run_renewal(const proto::WorkspaceRequest& request,
                                        const std::stop_token& stop_token) {
  const File output = File::create_anonymous(get_daemon_directory());
  ChildProcess process(
      {.arguments = {get_weir_program_path(), "daemon", "renew-pins", request.work_tree()},
       .added_environment = {request.environment().begin(), request.environment().end()},
       .is_environment_inherited = false,
       .output_descriptor = output.get_descriptor(),
       .parent_death_signal = SIGKILL});
  poll_until([&] { return process.check_exit().has_value(); },
             {.timeout = kMaxInterval, .first_delay = kExitPollInterval, .stop_token = stop_token});
  const std::optional<uint64_t> interval_ms = parse_unsigned(MappedFile(output).get_data());
  return interval_ms ? std::optional(Milliseconds(*interval_ms)) : std::nullopt;
}

// Like run_renewal(), at the workspace's present path, which it stores in `request`.
std::optional<Milliseconds> follow_and_renew(proto::WorkspaceRequest& request,
                                             const std::stop_token& stop_token) {
  const auto work_tree = search_for_workspace(request.workspace_id(), request.work_tree());
  if (!work_tree) {
    spdlog::info("{} has been moved or deleted", quote_text(request.work_tree()));
    return Milliseconds(0);
  }
  request.set_work_tree(work_tree->string());
  const std::optional<Milliseconds> interval = run_renewal(request, stop_token);
  // A move during the run makes its result meaningless.
  return find_workspace(request.workspace_id(), *work_tree) == work_tree ? interval : std::nullopt;
}

}  // namespace

PinRenewalService::PinRenewalService(LocalServer& server)
    : task_("renewal of pins", kTickInterval,
            [this](const std::stop_token&) { start_due_renewals(); }) {
  server.add_handler(std::string(kRenewPinsMethod), [this](ByteView body, const std::stop_token&) {
    add_workspace(parse_message<proto::WorkspaceRequest>(body));
    return Bytes();
  });
}

void PinRenewalService::add_workspace(const proto::WorkspaceRequest& request) {
  const std::scoped_lock lock(mutex_);
  // A command of release 0.2.0 sends no id.
  const std::string key =
      request.workspace_id().empty() ? request.work_tree() : request.workspace_id();
  Schedule& schedule = schedules_
                           .try_emplace(key, Schedule{.interval = kFirstDelay,
                                                      .next_time = get_deadline_after(kFirstDelay)})
                           .first->second;
  schedule.request = request;
  schedule.is_requested = true;
}

std::optional<proto::WorkspaceRequest> PinRenewalService::find_request(
    const std::string& workspace_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = schedules_.find(workspace_id);
  return entry == schedules_.end() ? std::nullopt : std::optional(entry->second.request);
}

bool PinRenewalService::has_work() const {
  const std::scoped_lock lock(mutex_);
  return !schedules_.empty();
}

void PinRenewalService::add_status(nlohmann::json& status) const {
  nlohmann::json& paths = status["renews_pins_of"] = nlohmann::json::array();
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, schedule] : schedules_) {
    paths.push_back(schedule.request.work_tree());
  }
}

// A thread that has set `next_time` needs the mutex no more, so it can be joined here.
void PinRenewalService::start_due_renewals() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(schedules_, [](const auto& entry) {
    return entry.second.interval == Clock::duration() && !entry.second.is_requested;
  });
  for (auto& [id, schedule] : schedules_) {
    if (Clock::now() >= schedule.next_time) {
      schedule.thread =
          std::jthread(std::bind_front(&PinRenewalService::renew_pins, this, std::ref(schedule)));
      schedule.interval = std::max<Clock::duration>(schedule.interval, kTickInterval);
      schedule.next_time = Deadline::max();
      schedule.is_requested = false;
    }
  }
}

void PinRenewalService::renew_pins(Schedule& schedule, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  proto::WorkspaceRequest request = schedule.request;
  lock.unlock();
  std::optional<Milliseconds> interval;
  try {
    interval = follow_and_renew(request, stop_token);
  } catch (const std::exception& error) {
    spdlog::error("cannot renew the pins of {}: {}", quote_text(request.work_tree()), error.what());
  }
  lock.lock();
  if (!schedule.is_requested) {
    schedule.request.set_work_tree(request.work_tree());
  }
  schedule.interval =
      std::min<Clock::duration>(interval ? *interval : 2 * schedule.interval, kMaxInterval);
  schedule.next_time = get_deadline_after(schedule.interval);
}

}  // namespace weir::client
