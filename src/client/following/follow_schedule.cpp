#include "client/following/follow_schedule.h"

#include "platform/random.h"
#include "util/bytes.h"

namespace weir::client {

Milliseconds choose_poll_delay() {
  return kFollowPollInterval - Milliseconds(generate_nonce() % (kFollowPollInterval.count() / 4));
}

std::vector<wire::Ref> FollowSchedule::select_values(std::vector<wire::Ref> refs,
                                                     Clock::time_point now) {
  const std::map<std::string, Selection> old_selections = std::exchange(selections_, {});
  for (wire::Ref& ref : refs) {
    Selection selection{ref.id, now};
    if (const auto old = old_selections.find(ref.name);
        old != old_selections.end() &&
        (old->second.id == ref.id || now - old->second.time < kMinRefFetchInterval)) {
      selection = old->second;
    }
    ref.id = selection.id;
    selections_.emplace(ref.name, selection);
  }
  return refs;
}

bool FollowSchedule::is_due(const std::string& ref_name, Clock::time_point now) const {
  const auto entry = selections_.find(ref_name);
  return entry == selections_.end() || now - entry->second.time >= kMinRefFetchInterval;
}

}  // namespace weir::client
