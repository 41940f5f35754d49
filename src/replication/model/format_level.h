// The format level says which commands and records the replicated state may use. A program stops at
// a command that it does not know, so the level rises only when every member has reported, outside
// the log, that its program supports the new one. It never falls.
//
// A program that loads a stored state, a snapshot or a backup has not applied RaiseFormatLevel
// itself. Their envelopes therefore carry the level, and an older program refuses them.

#pragma once

#include "replication/state/command.h"

namespace weir::replication {

// The format level at the time when State::allocate_id() returned `id`.
FormatLevel get_format_level_of_id(const State& state, uint64_t id);

// Does nothing if the level is already as high, or if the membership has changed since the
// submitter asked its members.
struct RaiseFormatLevel {
  static constexpr std::string_view kName = "raise_format_level";
  static constexpr FormatLevel kFormatLevel = kFirstFormatLevel;

  FormatLevel level = kSupportedFormatLevel;
  uint64_t membership_version = 0;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.level, self.membership_version); }
};

}  // namespace weir::replication
