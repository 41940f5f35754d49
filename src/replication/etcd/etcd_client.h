// Everything that Weir asks of etcd, over the JSON gateway of this node's own member.
//
// The log is the revision history of one key. An append is an unconditional put, so voters never
// contend, and etcd's revision numbers the entries densely. Trimming is etcd's compaction. The same
// transaction puts the entry's checksum under a second key, which is all that a barrier reads.

#pragma once

#include <mutex>

#include "net/http_client.h"
#include "replication/log/log.h"
#include "replication/log/recent_latency.h"
#include "replication/options/replica_options.h"

namespace weir::replication {

struct EtcdMember {
  uint64_t id = 0;
  std::string peer_url;
  bool is_learner = false;

  static auto get_fields(auto& self) { return std::tie(self.id, self.peer_url, self.is_learner); }
};

struct EtcdStatus {
  bool is_leader = false;
  uint64_t leader_id = 0;  // Zero if the member knows of no leader.
  bool has_alarm = false;
  uint64_t database_bytes = 0;
  uint64_t used_bytes = 0;  // The rest of the database is free pages.
};

// A read that a quorum confirmed.
struct EtcdRead {
  Clock::time_point start_time;
  uint64_t raft_term = 0;
};

std::string get_etcd_client_url(const ReplicaOptions& options);

// The log entry in the data of a Raft entry from etcd's write-ahead log. Empty if there is none.
ByteView extract_log_entry(ByteView raft_entry_data);

// Thread-safe. Every failure throws unavailable, unless Log states otherwise.
class EtcdClient final : public Log {
 public:
  explicit EtcdClient(const ReplicaOptions& options);

  // Proposes nothing while the member's database exceeds its quota, or an alarm is raised.
  void append(ByteView entry, Deadline deadline, const std::stop_token& stop_token) override;
  LogPosition read_head(Deadline deadline, const std::stop_token& stop_token) override;
  void follow(const LogPosition& position, EntryVisitor visitor,
              const std::stop_token& stop_token) override;

  // The successful read of the head that ended last. Its time is the epoch if there is none.
  EtcdRead get_last_read() const;

  // Discards the entries before `sequence` on all members.
  void trim(Sequence sequence, const std::stop_token& stop_token);

  // On a new etcd cluster: makes the log continue after `position` instead of starting at 1.
  void set_origin(const LogPosition& position);

  // These need no quorum, and work while an alarm is raised.
  EtcdStatus read_status(const std::stop_token& stop_token);
  // Returns this member's free pages to the file system. It applies nothing meanwhile.
  void defragment(const std::stop_token& stop_token);

  void clear_space_alarms(const std::stop_token& stop_token);
  bool is_leader(const std::stop_token& stop_token) { return read_status(stop_token).is_leader; }
  void transfer_leadership(uint64_t member_id);

  // As this member has applied them.
  std::vector<EtcdMember> list_members();
  // Includes every change that was committed before the call.
  std::vector<EtcdMember> list_current_members(const std::stop_token& stop_token);
  // Returns all members, including the new one.
  std::vector<EtcdMember> add_learner(const std::string& peer_url);
  // Fails until the learner has nearly caught up.
  void promote_member(uint64_t member_id);
  void remove_member(uint64_t member_id);

 private:
  Deadline get_control_deadline() const;
  struct Bounds;
  Bounds read_bounds(Deadline deadline, const std::stop_token& stop_token);
  void record_read(const EtcdRead& read);
  EtcdStatus read_status(Deadline deadline, const std::stop_token& stop_token);

  const std::string url_;
  const Milliseconds election_timeout_;
  const uint64_t quota_bytes_;
  net::HttpClient http_;
  RecentLatency read_latency_;  // Extends the deadline of each call that may wait for a sync.
  mutable std::mutex mutex_;    // Guards `last_read_`.
  EtcdRead last_read_;
};

}  // namespace weir::replication
