#pragma once

#include "client/daemon/daemon.h"
#include "client/daemon/daemon.pb.h"
#include "platform/child_process.h"
#include "platform/threads.h"

namespace weir::client {

// Both take a WorkspaceRequest. The second also starts a round at once.
inline constexpr std::string_view kFollowMethod = "follow";
inline constexpr std::string_view kFollowNowMethod = "follow-now";

// Runs `weir daemon follow` for each workspace that has asked, until that process succeeds. After a
// failure it starts another, with a backoff and the environment of the latest request. Environments
// hold credentials, so they stay in memory.
class FollowService final : public DaemonService {
 public:
  explicit FollowService(LocalServer& server);

  bool has_work() const override;
  void add_status(nlohmann::json& status) const override;

 private:
  struct Job {
    proto::WorkspaceRequest request;
    bool is_requested = false;  // Since the process started, so it may have ended too early.
    bool is_urgent = false;
    std::unique_ptr<ChildProcess> process;  // Null between two processes.
    FileDescriptor wake_pipe;               // The process's standard input.
    Deadline start_time;                    // Of the present process, or of the next.
    std::optional<Backoff> backoff;
  };

  void add_request(ByteView body, bool is_urgent);
  void supervise_jobs();
  // Returns false if the job has ended.
  static bool supervise_job(Job& job);
  static void start_process(Job& job);

  mutable std::mutex mutex_;
  std::map<std::string, Job> jobs_;  // By workspace id.
  PeriodicTask task_;                // Its thread is the parent of the processes.
};

}  // namespace weir::client
