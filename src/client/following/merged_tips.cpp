#include "client/following/merged_tips.h"

#include "client/fetch/history_slices.h"

namespace weir::client {

void MergedTips::start_round(const std::vector<git::ObjectId>& boundary) {
  old_answers_ = std::exchange(answers_, {});
  if (std::exchange(boundary_, boundary) != boundary) {
    absl::erase_if(old_answers_, [](const auto& entry) { return !entry.second; });
  }
  request_count_ = 0;
}

bool MergedTips::is_merged(Remote& remote, const git::ObjectId& tip, size_t max_request_count) {
  if (const auto old = old_answers_.find(tip); old != old_answers_.end()) {
    return answers_[tip] = old->second;
  }
  if (boundary_.empty() || request_count_++ >= max_request_count) {
    return false;
  }
  // Without a shallow request, a have stands for its whole history. A plan always has its want,
  // and under this filter also the root trees that the haves lack.
  const wire::HistoryRequest request{.algorithm = tip.get_algorithm(),
                                     .wants = {tip},
                                     .haves = boundary_,
                                     .filter = "combine:object:type=tree+tree:1"};
  try {
    const wire::HistoryPlan plan = request_history_plan(remote, request);
    return answers_[tip] = plan.slices.size() == 1 && plan.slices.front().object_count == 1;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found && error.get_code() != ErrorCode::expired) {
      throw;
    }
    return false;
  }
}

}  // namespace weir::client
