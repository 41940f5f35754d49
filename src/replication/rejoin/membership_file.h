// A voter's latest membership, kept outside its data directory.
//
// A disk that is empty, or that is from when this voter was the only one, does not show that there
// are other voters. Unlike the continuity marker, this file survives a reboot.
//
// The file holds its own birth time, so a copy of it, as from a backup of the machine's files, is
// known to be one. A copy of the file system's blocks is not.

#pragma once

#include "replication/model/history.h"
#include "replication/options/replica_options.h"

namespace weir::replication {

struct MembershipRecord {
  HistoryId history_id;
  Membership membership;
  // ReplicaOptions::initial_voters at that time. A different list is a later statement by the
  // operator.
  std::vector<Member> configured_voters;
  // Whether the file is a copy, so that the voter may have written later records. Not stored.
  bool is_copy = false;

  bool operator==(const MembershipRecord& other) const {
    return serialize(*this) == serialize(other);
  }
  static auto get_fields(auto& self) {
    return std::tie(self.history_id, self.membership, self.configured_voters);
  }
};

// Not thread-safe.
class MembershipFile {
 public:
  // `options` must outlive the object.
  explicit MembershipFile(const ReplicaOptions& options) : options_(options) {}

  // Returns nullopt if the file is absent. Throws if it is unreadable or damaged.
  std::optional<MembershipRecord> read() const;
  // Like read(), but also nullopt if the configured voters have changed since.
  std::optional<MembershipRecord> read_if_current() const;

  // Stores the record durably, unless the file has it or a later one of that history, and is no
  // copy. Throws io_failure.
  void update(HistoryId history_id, const Membership& membership);
  // States that a copy of the file has the latest record. Only logs a failure.
  void accept_copy() const;

 private:
  void write_record(const MembershipRecord& record) const;

  const ReplicaOptions& options_;
  std::optional<MembershipRecord> last_offered_record_;
};

}  // namespace weir::replication
