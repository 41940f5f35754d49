#pragma once

#include "cli/server/dev_cluster/cluster_layout.h"

namespace weir::cli {

// A `weir-server run` child that leads its own process group and appends its output to its log.
// It gets SIGTERM if the thread that started it ends, so no node outlives a killed dev-cluster.
class NodeProcess {
 public:
  explicit NodeProcess(const LocalNode& node);
  NodeProcess(NodeProcess&&) = delete;
  // Calls request_stop() and waits for the exit. A node that outlasts its drain timeout is killed.
  ~NodeProcess();

  pid_t get_pid() const { return pid_; }

  // Reaps the child if it has exited.
  bool is_running();
  // Sends SIGTERM, at most once.
  void request_stop();

 private:
  const Milliseconds drain_timeout_;
  const pid_t pid_;
  bool has_exited_ = false;
  bool is_stop_requested_ = false;
};

}  // namespace weir::cli
