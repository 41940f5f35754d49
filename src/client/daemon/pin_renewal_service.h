#pragma once

#include "client/daemon/daemon.h"
#include "client/daemon/daemon.pb.h"
#include "platform/threads.h"

namespace weir::client {

// Renews the pins of mounts, and of other workspaces that hold pins, while their user is away. It
// follows a workspace that is moved.
//
// It runs `weir daemon renew-pins WORK_TREE`, which prints the milliseconds until the next renewal,
// or 0 if the workspace needs none. The environments hold credentials, so they stay in memory.
// Each run has a thread, since one may wait long for its cluster or for a credential helper.
class PinRenewalService final : public DaemonService {
 public:
  explicit PinRenewalService(LocalServer& server);

  void add_workspace(const proto::WorkspaceRequest& request);
  // Returns the latest argument of add_workspace() for that workspace, while its pins are renewed.
  std::optional<proto::WorkspaceRequest> find_request(const std::string& workspace_id) const;

  bool has_work() const override;
  void add_status(nlohmann::json& status) const override;

 private:
  struct Schedule {
    proto::WorkspaceRequest request;
    Clock::duration interval;
    Deadline next_time;         // Deadline::max() during a run.
    bool is_requested = false;  // Since the start of the last run, which may have missed new pins.
    std::jthread thread;
  };

  void start_due_renewals();
  void renew_pins(Schedule& schedule, const std::stop_token& stop_token);

  mutable std::mutex mutex_;
  std::map<std::string, Schedule> schedules_;  // By workspace id.
  PeriodicTask task_;
};

}  // namespace weir::client
