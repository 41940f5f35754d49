#pragma once

#include <future>
#include <list>

#include "client/daemon/daemon.h"
#include "client/daemon/pin_renewal_service.h"

namespace weir::client {

// What a mount process writes to its standard output once it serves. Otherwise it writes the name
// of an ErrorCode, a space and the message.
inline constexpr std::string_view kMountReadyReport = "ready";

// Starts the mount processes, and starts one again if it crashes. They end with the daemon.
class MountService final : public DaemonService {
 public:
  // `pins` must outlive the service.
  MountService(LocalServer& server, PinRenewalService& pins);

  bool has_work() const override;
  void add_status(nlohmann::json& status) const override;

 private:
  struct Supervisor {
    std::string workspace_id;
    Path first_work_tree;
    std::atomic<pid_t> pid = 0;  // Of the process that serves, or 0.
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  void mount_workspace(const proto::WorkspaceRequest& request);
  void supervise(proto::WorkspaceRequest request, Supervisor& supervisor,
                 std::promise<void> first_start, const std::stop_token& stop_token);

  PinRenewalService& pins_;
  mutable std::mutex mutex_;
  std::list<Supervisor> supervisors_;
};

}  // namespace weir::client
