#include "server/watch/change_cursor.h"

#include <algorithm>

#include "replication/model/protection.h"

namespace weir::server {
namespace {

using replication::RefChangeRecord;
using replication::State;

// With the longest names, a frame stays below wire::kMaxWatchFrameBytes.
constexpr size_t kMaxChangesPerFrame = 2'000;

}  // namespace

proto::WatchFrame ChangeCursor::read_frame(const State& state) {
  proto::WatchFrame frame;
  is_at_end_ = true;
  if (state.get_last_id() >= position_) {
    add_events(state, frame);
  }
  frame.set_position(position_);
  return frame;
}

std::vector<ChangeCursor::Period> ChangeCursor::list_periods(
    const State& state, const replication::RepositoryRecord& repository) const {
  std::vector<Period> periods;
  for (auto& former : list_former_default_branches(state, repository_id_, position_)) {
    periods.push_back({former.end_id, former.max_change_id, repository});
    periods.back().repository.default_branch = std::move(former.name);
  }
  periods.push_back({UINT64_MAX, UINT64_MAX, repository});
  return periods;
}

void ChangeCursor::add_events(const State& state, proto::WatchFrame& frame) {
  const replication::RepositoryRecord repository = get_live_repository(state, repository_id_);
  const uint64_t start_id = get_ref_history_start_id(state, repository_id_);
  if (position_ != 0 && position_ < start_id) {
    throw Error(ErrorCode::expired,
                "repository {} was created or restored, or the cluster was recovered, after "
                "position {}, so its refs may differ with no update to report; list them, and "
                "watch from position {}",
                repository.name, position_, start_id);
  }
  const std::vector<Period> periods = list_periods(state, repository);
  if (position_ != 0 && has_missed_changes(state, periods)) {
    throw Error(ErrorCode::expired, "the changes after position {} are past the retention period",
                position_);
  }
  position_ = std::max(position_, start_id);
  size_t count = 0;
  auto period = periods.begin();
  visit_ref_changes(state, repository_id_, position_, [&](const RefChangeRecord& change) {
    while (period->end_id < change.id) {
      ++period;
    }
    if (is_selected(period->repository, change.name)) {
      proto::RefEvent& event = *frame.add_events();
      event.set_position(change.id);
      event.set_ref(change.name);
      event.set_old_id(Bytes(change.old_value.get_bytes()));
      event.set_new_id(Bytes(change.new_value.get_bytes()));
      event.set_identity(change.author);
      event.set_unix_time(change.unix_time);
    }
    position_ = change.id;
    is_at_end_ = ++count < kMaxChangesPerFrame;
    return is_at_end_;
  });
  if (is_at_end_) {
    position_ = state.get_last_id();
  }
}

bool ChangeCursor::has_missed_changes(const State& state, std::span<const Period> periods) const {
  if (request_.patterns().empty()) {
    return position_ < get_last_expired_change_id(state, repository_id_);
  }
  uint64_t start_id = position_;
  for (const Period& period : periods) {
    if (std::ranges::any_of(request_.patterns(), [&](const std::string& pattern) {
          return (pattern != replication::kDefaultBranchPattern ||
                  start_id < period.max_head_change_id) &&
                 has_expired_ref_changes(state, period.repository, pattern, start_id);
        })) {
      return true;
    }
    start_id = period.end_id;
  }
  return false;
}

bool ChangeCursor::is_selected(const replication::RepositoryRecord& repository,
                               std::string_view name) const {
  return request_.patterns().empty() ||
         std::ranges::any_of(request_.patterns(), [&](const std::string& pattern) {
           return match_ref_pattern(repository, pattern, name);
         });
}

}  // namespace weir::server
