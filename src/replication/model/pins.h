// A pin keeps an object, and all that it reaches, for one retention period after its last renewal.

#pragma once

#include "replication/model/pins.pb.h"
#include "replication/model/repositories.h"

namespace weir::replication {

// The quota of one identity in one repository.
inline constexpr size_t kMaxPinsPerOwner = 1000;
// A *released* pin no longer counts against the quota, and lasts until it would have expired.
inline constexpr size_t kMaxReleasedPinsPerOwner = 10 * kMaxPinsPerOwner;

struct Pin {
  std::string owner;
  git::ObjectId object_id;
  uint64_t renewal_clock_ms = 0;  // The retention clock at the last renewal.

  static auto get_fields(auto& self) {
    return std::tie(self.owner, self.object_id, self.renewal_clock_ms);
  }
};

// All include the released pins.
std::vector<Pin> list_pins(const State& state, RepositoryId repository_id);
std::vector<Pin> list_pins(const State& state, RepositoryId repository_id, std::string_view owner);
std::vector<Pin> list_matching_pins(const State& state, const proto::PinFilter& filter);

// Whether RemovePins has been applied within the last day of the retention clock, at format level 4
// or later. An erasure may then be in progress.
bool has_recent_pin_removal(const State& state, RepositoryId repository_id);

// Changes with each removal of pins by an administrator, from format level 5 on.
uint64_t get_pin_removal_count(const State& state, RepositoryId repository_id);

// For commands: erases the pins last renewed before `cutoff_clock_ms`.
void erase_expired_pins(State& state, RepositoryId repository_id, uint64_t cutoff_clock_ms);

// Creates or renews pins of objects that the submitter found under `epoch`. Throws conflict if the
// repository does not accept `epoch`, and limit_exceeded past kMaxPinsPerOwner.
struct RenewPins {
  static constexpr std::string_view kName = "renew_pins";
  static constexpr FormatLevel kFormatLevel = kFirstFormatLevel;

  RepositoryId repository_id = 0;
  Epoch epoch = 0;
  std::string owner;
  std::vector<git::ObjectId> object_ids;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.epoch, self.owner, self.object_ids);
  }
};

// RenewPins for objects that the submitter found pinnable in a state with `removal_count`. Also
// throws conflict if pins have been removed since, which may have been the objects' only roots.
struct RenewCheckedPins {
  static constexpr std::string_view kName = "renew_checked_pins";
  static constexpr FormatLevel kFormatLevel = 5;

  proto::CheckedPinRenewal arguments;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.arguments); }
};

// Frees quota, and keeps each object for as long as its pin promised: all workspaces of an identity
// share one pin, so another may rely on it. Ids that `owner` has not pinned are ignored. Throws
// limit_exceeded past kMaxReleasedPinsPerOwner.
struct ReleasePins {
  static constexpr std::string_view kName = "release_pins";
  static constexpr FormatLevel kFormatLevel = 4;

  proto::PinRelease arguments;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.arguments); }
};

// Ends pins at once, released ones too. Ids that `owner` has not pinned are ignored.
struct RemovePins {
  static constexpr std::string_view kName = "remove_pins";

  RepositoryId repository_id = 0;
  std::string owner;
  std::vector<git::ObjectId> object_ids;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.owner, self.object_ids);
  }
};

// RemovePins for all matching pins in one step. Between two steps, a pin that remains would let the
// owner of a removed one pin the object again.
struct RemoveMatchingPins {
  static constexpr std::string_view kName = "remove_matching_pins";
  static constexpr FormatLevel kFormatLevel = 5;

  proto::PinFilter arguments;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.arguments); }
};

}  // namespace weir::replication
