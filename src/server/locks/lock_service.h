// Granting and releasing locks, for both the native protocol and the Git LFS API.

#pragma once

#include "net/exchange.h"
#include "replication/model/lock_changes.h"
#include "server/checks/file_edits.h"
#include "server/http/admission.h"
#include "server/repository/repository.h"

namespace weir::server {

// Who asks, and from where.
struct LockCaller {
  std::string identity;
  bool may_break_locks = false;
  uint64_t workspace_id = 0;
  uint64_t request_number = 0;  // See replication/model/lock_changes.h.
  uint64_t command_id = 0;
};

// The lock scope of the ref `branch`, which need not exist.
std::string get_lock_scope(const RefSnapshot& refs, std::string_view branch);

// One request. A client that numbers no requests may have left a stalled node and gone on, so
// nothing is submitted once the client of `response` has closed the connection.
class LockTransaction {
 public:
  // The references must outlive it.
  LockTransaction(Repository& repository, AdmissionController& admission, LockCaller caller,
                  const net::Response& response);

  // Locks all paths in the scope of `branch` or none, and returns the locks of others that were in
  // the way. `bases` are commits that the workspace has, the nearest first; those that were never
  // pushed are ignored. Throws invalid_input for a path that would protect nothing, and, unless
  // `is_forced`, conflict if the workspace lacks a latest edit. `local_branch` is as in
  // LockRequest.
  std::vector<replication::LockRecord> acquire_locks(const PathSet& paths,
                                                     const std::string& branch,
                                                     const std::vector<git::ObjectId>& bases,
                                                     bool is_forced,
                                                     const std::string& local_branch = "");

  // Keeps the workspace's earlier requests from taking effect after this call. A release calls it
  // before it reads the locks, or it could miss one that a delayed request is about to acquire.
  void supersede_earlier_requests();

  // Releases all of `locks` or none. Throws conflict for another owner's lock, or, with
  // `is_forced`, permission_denied unless the caller may break locks.
  void release_locks(const std::vector<replication::LockRecord>& locks, bool is_forced);

  // If it is not 0, the call changed nothing because the workspace has made a request of this
  // number.
  uint64_t get_superseding_number() const { return superseding_number_; }

  // If acquire_locks() has returned conflicts: how many of its paths the workspace still holds.
  size_t get_kept_lock_count() const { return kept_lock_count_; }

 private:
  replication::ChangeLocks make_command() const;
  replication::AcquireLocksResult submit(const replication::ChangeLocks& command);
  // Keeps other copies of the request from taking effect after this one has been refused.
  void record_refusal();
  // As record_refusal(), and releases what an earlier copy of the command was granted.
  void revoke_earlier_grant(const proto::LockChange& acquisition);
  // Calls revoke_earlier_grant() and throws `error`. It returns only if the request is superseded.
  void refuse_acquisition(const proto::LockChange& acquisition, const Error& error);
  // The ids of this workspace's locks on the paths of `acquisition`, as this node has applied them.
  std::vector<uint64_t> list_held_ids(const proto::LockChange& acquisition) const;
  // Submits a correction of this request's grant, which any later request supersedes.
  void amend_grant(replication::ChangeLocks command);

  Repository& repository_;
  AdmissionController& admission_;
  const LockCaller caller_;
  const net::Response& response_;
  uint64_t superseding_number_ = 0;
  size_t kept_lock_count_ = 0;
};

}  // namespace weir::server
