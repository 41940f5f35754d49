#pragma once

#include "client/transport/progress.h"
#include "client/transport/remote.h"

namespace weir::client {

struct RefEvent {
  uint64_t position = 0;
  std::string ref;
  git::ObjectId old_id;  // Zero for a creation.
  git::ObjectId new_id;  // Zero for a deletion.
  std::string identity;
  int64_t unix_time = 0;
};

// Gets the next events, which may be none, and the position after them. Returns false to stop.
using EventHandler = absl::FunctionRef<bool(std::span<const RefEvent> events, uint64_t position)>;

// Passes each change after `position`, or after the call if that is unset, to `handle_events`:
// once, and in the order of the commits. A pattern is a full ref name, a branch or tag name, or a
// glob over either; none stands for all refs. It outlasts outages, with a warning. Throws expired
// if the retention period of a change has ended before it was read.
void watch_refs(Remote& remote, Progress& progress, const std::vector<std::string>& patterns,
                std::optional<uint64_t> position, EventHandler handle_events);

}  // namespace weir::client
