#include "server/durability/borrower_poll.h"

#include "server/repository/reader_grace_period.h"

namespace weir::server {
namespace {

// A member that was not asked for this long may have been reachable meanwhile.
constexpr std::chrono::minutes kMaxQueryGap{1};

}  // namespace

BorrowedSegments BorrowerPoll::find_borrowed_segments(Repository& repository,
                                                      std::span<const storage::SegmentId> ids,
                                                      Clock::time_point now) {
  const replication::ReplicaOptions& options = repository.get_replica().get_options();
  std::set<storage::SegmentId> borrowed_ids;
  if (options.self.role != replication::Role::voter) {
    return borrowed_ids;  // No node borrows from an edge.
  }
  std::vector<replication::Member> members = repository.get_replica().get_membership().members;
  std::erase_if(members, [&](const auto& member) { return member.name == options.self.name; });
  const auto answers = transport_.list_borrowed_segments(members, repository.get_id(), ids);
  // Pushes that fail for lack of space matter more than the readers of an unreachable node.
  const bool has_free_space = disk_.has_free_space();
  const Milliseconds grace_period =
      has_free_space ? get_reader_grace_period(options.retention) : kMinGracePeriod;
  bool has_silent_reader = false;
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < members.size(); ++index) {
    if (answers[index]) {
      silences_.erase(members[index].name);
      borrowed_ids.insert(answers[index]->begin(), answers[index]->end());
    } else if (now < record_silence(members[index].name, has_free_space, now) + grace_period) {
      has_silent_reader = true;
    }
  }
  return has_silent_reader ? std::nullopt : std::optional(borrowed_ids);
}

void BorrowerPoll::record_drain_notice(const std::string& member_name, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  drain_notice_times_[member_name] = now;
}

Clock::time_point BorrowerPoll::record_silence(const std::string& member_name, bool has_free_space,
                                               Clock::time_point now) {
  Silence& silence = silences_.try_emplace(member_name, Silence{now, now}).first->second;
  silence = {now - silence.last > kMaxQueryGap ? now : silence.first, now};
  const auto notice = drain_notice_times_.find(member_name);
  if (!has_free_space || notice == drain_notice_times_.end()) {
    return silence.first;
  }
  return std::clamp<Clock::time_point>(notice->second, silence.first,
                                       silence.first + kMaxBorrowDuration);
}

}  // namespace weir::server
