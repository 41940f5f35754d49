// Retention time and the roots of garbage collection.
//
// The retention clock is a replicated counter of milliseconds. A voter advances it by the monotonic
// time for which it has itself seen the current value, up to a bound, so the clock never runs ahead
// of real time. An outage or a wrong wall clock can only lengthen retention.

#pragma once

#include "replication/model/retention.pb.h"
#include "replication/model/segments.h"
#include "util/clock.h"

namespace weir::replication {

uint64_t get_retention_clock_ms(const State& state);

// The longest retention period that a current voter has announced, or zero if none has. The cluster
// uses it, so that one voter with a shorter setting cannot expire what the others have promised.
Milliseconds get_announced_retention(const State& state);
// Zero if `voter_name` has announced none.
Milliseconds get_announced_retention(const State& state, std::string_view voter_name);

// Records a voter's configured retention period.
struct AnnounceRetention {
  static constexpr std::string_view kName = "announce_retention";
  static constexpr FormatLevel kFormatLevel = 2;

  proto::VoterRetention announcement;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.announcement); }
};

// How often a voter submits AdvanceRetentionClock.
Milliseconds get_tick_interval(Milliseconds retention);

// What is kept beyond `retention`: a tenth of it, and more than the longest tick.
Milliseconds get_retention_margin(Milliseconds retention);

// Current ref values, superseded values still in retention, and pins. Sorted, with no duplicates.
std::vector<git::ObjectId> list_gc_roots(const State& state, RepositoryId repository_id);

// Whether `segment` is a step of an upload that may still be going on. That is assumed for
// `retention`, but at most a day. Everything in such a segment is a root.
bool is_recent_upload(const State& state, const SegmentRecord& segment, Milliseconds retention);
Milliseconds get_upload_lifetime(Milliseconds retention);

// Advances the clock and erases the ref changes and pins that have expired. Does nothing unless
// the clock is `expected_clock_ms`, so ticks from several voters do not add up.
struct AdvanceRetentionClock {
  static constexpr std::string_view kName = "advance_retention_clock";
  static constexpr FormatLevel kFormatLevel = kFirstFormatLevel;

  uint64_t expected_clock_ms = 0;
  uint64_t elapsed_ms = 0;  // At most two tick intervals of it count.
  uint64_t retention_ms = 0;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.expected_clock_ms, self.elapsed_ms, self.retention_ms);
  }
};

}  // namespace weir::replication
