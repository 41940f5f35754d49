#pragma once

#include "cli/server/dev_cluster/cluster_layout.h"
#include "platform/child_process.h"

namespace weir::cli {

// A `weir-server run` child that leads its own process group and appends its output to its log.
// It gets SIGTERM if the thread that started it ends, so no node outlives a killed dev-cluster.
class NodeProcess {
 public:
  explicit NodeProcess(const LocalNode& node);
  // Calls request_stop() and waits for the exit. A node that outlasts its drain timeout is killed.
  ~NodeProcess();

  pid_t get_pid() const { return process_.get_pid(); }

  bool is_running() { return !process_.check_exit(); }
  // Sends SIGTERM, at most once.
  void request_stop();

 private:
  const Milliseconds drain_timeout_;
  ChildProcess process_;
  bool is_stop_requested_ = false;
};

}  // namespace weir::cli
