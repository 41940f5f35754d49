#pragma once

#include <map>
#include <mutex>
#include <set>

#include "server/durability/segment_transport.h"
#include "server/repository/repository.h"

namespace weir::server {

// No response is expected to last longer, so a reader is not waited for after this.
inline constexpr std::chrono::hours kMaxBorrowDuration{24};

// Nullopt if a member that does not answer may still borrow any segment.
using BorrowedSegments = std::optional<std::set<storage::SegmentId>>;

// Asks the other members which segments they borrow (Repository::is_borrowing_segment()). A voter
// does so before it deletes a copy that they may read: a file, or an object of the object store.
// Thread-safe.
class BorrowerPoll {
 public:
  // The arguments must outlive the poll.
  BorrowerPoll(SegmentTransport& transport, const DiskSpace& disk)
      : transport_(transport), disk_(disk) {}

  // Returns those of `ids` that another member borrows.
  BorrowedSegments find_borrowed_segments(Repository& repository,
                                          std::span<const storage::SegmentId> ids,
                                          Clock::time_point now);

  // The member answers no query, but still had requests in progress at `now`.
  void record_drain_notice(const std::string& member_name, Clock::time_point now);

 private:
  // The times of a member's consecutive unanswered queries.
  struct Silence {
    Clock::time_point first;
    Clock::time_point last;
  };

  // Records an unanswered query, and returns from when the member's grace period counts. Requires
  // `mutex_`.
  Clock::time_point record_silence(const std::string& member_name, bool has_free_space,
                                   Clock::time_point now);

  SegmentTransport& transport_;
  const DiskSpace& disk_;
  std::mutex mutex_;                                             // Guards the fields below.
  std::map<std::string, Silence> silences_;                      // By member name.
  std::map<std::string, Clock::time_point> drain_notice_times_;  // By member name.
};

}  // namespace weir::server
