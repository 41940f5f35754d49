#pragma once

#include "platform/child_process.h"
#include "replication/options/replica_options.h"

namespace weir::replication {

// How a member with no write-ahead log finds its cluster. A member that has one ignores this.
struct EtcdBootstrap {
  std::vector<std::string> other_peer_urls;
  bool is_new_cluster = false;
  std::string cluster_token = "weir";  // Part of the id of a new cluster.
};

Path get_etcd_directory(const ReplicaOptions& options);
Path get_etcd_log_path(const ReplicaOptions& options);

// Throws not_found, saying what to install, unless options.etcd.program is executable, and
// invalid_input if it has an untested version. A package upgrade can change that at any time.
Path find_etcd_program(const ReplicaOptions& options);

// Throws io_failure, naming the address, if etcd could not listen on one of its two ports.
void check_etcd_ports(const ReplicaOptions& options);

// An etcd child holds this lock until it has exited, even if its parent was killed first.
// Returns nullopt while the lock is held.
std::optional<File> try_lock_etcd_directory(const ReplicaOptions& options);

// A running etcd member. It stays in this process's group, and the kernel kills it when the thread
// that created it ends. Not thread-safe.
class EtcdProcess {
 public:
  // `directory_lock` comes from try_lock_etcd_directory(). Throws io_failure, or as
  // find_etcd_program() does.
  EtcdProcess(const ReplicaOptions& options, const EtcdBootstrap& bootstrap,
              const File& directory_lock);
  EtcdProcess(EtcdProcess&&) = delete;
  // Lets a leader hand over for a moment, then kills the process and waits for it.
  ~EtcdProcess();

  // Returns nullopt while the process runs. Also keeps the log file within its limit.
  std::optional<ProcessExit> check_exit();

  // Returns the end of what this process has written to the log file.
  Bytes read_output() const;

  // See workarounds/peer_sockets.h. Call it once the member listens. A failure is only logged.
  void shorten_peer_timeouts(const ReplicaOptions& options) const;

  // Stops the process for `duration`, or until a stop is requested.
  void pause(Milliseconds duration, const std::stop_token& stop_token) const;

  Milliseconds get_run_time() const;
  Clock::time_point get_start_time() const { return start_time_; }

 private:
  const File log_file_;
  uint64_t output_offset_ = log_file_.get_size();  // Where the output of this process begins.
  const Clock::time_point start_time_ = Clock::now();
  ChildProcess process_;
};

}  // namespace weir::replication
