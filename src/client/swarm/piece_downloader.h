// Runs the requests that a PieceScheduler plans, and stores the pieces where the daemon serves
// them.
//
// It has threads of its own: other hosts wait for these pieces, so they must arrive at the speed of
// the network, and not at that of this host's checkout.

#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <list>

#include "client/host_store/store_directory.h"
#include "client/swarm/piece_directory.h"
#include "client/swarm/piece_scheduler.h"
#include "client/transport/remote.h"
#include "platform/threads.h"
#include "wire/swarm.h"

namespace weir::client {

// The pieces that a process has received.
struct SwarmTraffic {
  std::atomic<uint64_t> node_bytes = 0;
  std::atomic<uint64_t> host_bytes = 0;
  std::atomic<uint64_t> unreported_host_bytes = 0;  // No claim has carried them yet.
};

// The download of one piece.
struct PieceJob {
  Bytes id;
  std::string file_name;
  Remote remote;          // Its stop token ends a request to a node.
  RemoteRequest request;  // Without its body.
  std::optional<Bytes> body;
  std::shared_ptr<const PieceLocks> locks;  // The piece is unlocked when the job ends.
  std::vector<wire::proto::Host> sources;
  uint32_t depth = 0;
  size_t max_node_request_count = 1;
  bool is_urgent = false;

  // The downloader's mutex guards these.
  PieceScheduler::PieceNumber number = 0;
  bool is_finished = false;
  std::optional<Error> outage;  // Set if no node has answered.
};
using PieceJobPointer = std::shared_ptr<PieceJob>;

// Thread-safe.
class PieceDownloader {
 public:
  // `pieces` and `traffic` must outlive this object.
  PieceDownloader(Bytes store_name, StoreDirectory& pieces, const net::TlsCredentials& identity,
                  SwarmTraffic& traffic);
  PieceDownloader(PieceDownloader&&) = delete;
  // The stop token of every unfinished job must have been triggered.
  ~PieceDownloader();

  // From now on requests carry the credential of `claim`, and its keys check the pieces. Call it
  // before add_jobs().
  void record_claim(const wire::proto::ClaimResponse& claim);
  // They are downloaded in about this order, after the earlier ones, and urgent ones first.
  void add_jobs(std::span<const PieceJobPointer> jobs);
  void cancel_jobs(std::span<const PieceJobPointer> jobs);
  // Returns when the job has ended, with or without a stored piece. Throws the job's outage, or
  // unavailable upon `stop_token`.
  void wait_for_job(const PieceJob& job, const std::stop_token& stop_token);

  std::vector<wire::proto::Host> list_connected_hosts() const;

 private:
  struct Access {
    wire::proto::SwarmTrust trust;
    std::string credential;  // In base64.
  };

  struct Task {
    PieceScheduler::Request request;
    wire::proto::Host host;
    std::vector<PieceJobPointer> jobs;  // One for each piece of `request`.
    std::shared_ptr<const Access> access;
  };

  // These two require `mutex_`.
  void start_requests();
  void finish_job(PieceJob& job);

  // Waits until there is a job.
  void record_heartbeat(const std::stop_token& stop_token);
  void run_worker();
  // Returns the bytes received.
  uint64_t download_from_node(PieceJob& job);
  // Returns false if the host has failed.
  bool try_download_from_host(const Task& task);
  void read_pieces(const Task& task, Source& response);
  void receive_piece(const Task& task, PieceJob& job, uint64_t size, Source& response);
  void publish_piece(const PieceJob& job) const;

  const Bytes store_name_;
  const Path daemon_socket_;
  StoreDirectory& pieces_;
  SwarmTraffic& traffic_;
  net::HttpClient http_;
  std::stop_source stop_source_;

  mutable std::mutex mutex_;
  std::condition_variable_any job_added_;
  std::condition_variable_any task_added_;
  std::condition_variable_any job_finished_;
  PieceScheduler scheduler_;
  std::shared_ptr<const Access> access_;
  absl::flat_hash_map<PieceScheduler::PieceNumber, PieceJobPointer> jobs_;  // Unfinished ones.
  absl::flat_hash_map<PieceScheduler::HostId, wire::proto::Host> hosts_;
  std::deque<Task> tasks_;
  size_t running_task_count_ = 0;
  std::list<WorkerThread> workers_;
  PeriodicTask heartbeat_task_;
};

}  // namespace weir::client
