#include "replication/peer/clock_estimator.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "replication/model/members.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kTolerance{5};
constexpr std::chrono::days kMaxDisagreementTime{1};

// Of two middle values, takes the one that is nearer to `reference`, or else the earlier.
Milliseconds find_median(std::vector<Milliseconds>& offsets,
                         std::optional<Milliseconds> reference) {
  std::ranges::sort(offsets);
  const Milliseconds earlier = offsets[(offsets.size() - 1) / 2];
  const Milliseconds later = offsets[offsets.size() / 2];
  return reference && later - *reference < *reference - earlier ? later : earlier;
}

bool is_near(Milliseconds left, Milliseconds right) {
  return std::chrono::abs(left - right) <= kTolerance;
}

}  // namespace

void ClockEstimator::record_sample(Clock::time_point now, ClockSample sample) {
  const size_t majority = get_majority(sample.voter_count);
  const auto is_confirmed = [&](Milliseconds offset, const std::vector<Milliseconds>& others) {
    return std::cmp_greater_equal(std::ranges::count_if(others, std::bind_front(is_near, offset)),
                                  majority);
  };
  const Milliseconds wall_median =
      find_median(sample.wall_offsets, is_established_ ? offset_ : std::nullopt);
  const bool have_all_answered = sample.wall_offsets.size() == sample.voter_count;
  const bool has_estimates = !sample.cluster_offsets.empty();
  // An estimate is wrong only if its node's clock stood still, so the later of two is taken.
  const Milliseconds median =
      has_estimates ? find_median(sample.cluster_offsets, std::ranges::max(sample.cluster_offsets))
                    : wall_median;
  const Milliseconds later_wall_median = sample.wall_offsets[sample.wall_offsets.size() / 2];

  Milliseconds offset = offset_.value_or(median);
  if (!is_established_) {
    offset = median;
    is_established_ = has_estimates ||
                      (have_all_answered && is_near(wall_median, later_wall_median)) ||
                      is_confirmed(wall_median, sample.wall_offsets);
    agreement_time_ = now;
  } else if (has_estimates && !is_near(offset, median) &&
             (is_confirmed(median, sample.cluster_offsets) ||
              (median > offset && is_confirmed(median, sample.wall_offsets)))) {
    offset = median;  // This node's monotonic clock stood still, as in a suspended machine.
  }
  if (now - agreement_time_ > kMaxDisagreementTime) {
    offset = wall_median;
  } else if (have_all_answered) {
    offset = std::clamp(offset, sample.wall_offsets.front(), sample.wall_offsets.back());
  }
  if (is_near(offset, wall_median)) {
    offset = wall_median;
    agreement_time_ = now;
  }
  offset_ = offset;
  max_offset_ = is_established_     ? offset
                : have_all_answered ? later_wall_median
                                    : sample.wall_offsets.back();
}

}  // namespace weir::replication
