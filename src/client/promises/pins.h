// A pin makes the server keep an object, and all that it reaches, for one more retention period.
// These functions change no ref, so they need no WorkspaceLock.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/promises/local_work.h"

namespace weir::client {

struct PinResult {
  std::vector<git::ObjectId> ids;  // Of the pinned objects.
  int64_t expiry_time = 0;         // In seconds since 1970.
};

// Throws expired or not_found, after pinning the others, if the server lacks one of `ids`.
PinResult pin_objects(LocalRepository& repository, ObjectFetcher& fetcher,
                      const std::vector<git::ObjectId>& ids);

void unpin_objects(LocalRepository& repository, ObjectFetcher& fetcher,
                   const std::vector<git::ObjectId>& ids);

// Returns those of `ids` that no current ref of the server reaches, in their order.
std::vector<git::ObjectId> find_unreachable_objects(git::HashAlgorithm algorithm, Remote& remote,
                                                    std::span<const git::ObjectId> ids,
                                                    Deadline deadline = Deadline::max());

// Keeps what find_local_work() lists available. Of that which no ref of the server reaches, it pins
// the bases and the absent blobs, or downloads the blobs if they are many. It copies local objects
// below promisor trees into promisor packs. After doing the rest, it throws expired if a base is
// gone, limit_exceeded past the quota of pins, or the error of an unreadable index or object.
PinResult pin_local_work(LocalRepository& repository, ObjectFetcher& fetcher,
                         std::chrono::seconds retention);

// How often the pins of a server with the retention period `retention` are renewed.
Milliseconds get_renewal_interval(std::chrono::seconds retention);

// Calls pin_local_work() if that interval has passed. If that pins anything, the daemon takes over
// the renewals. A failure is only a warning.
void renew_pins_if_due(LocalRepository& repository, ObjectFetcher& fetcher,
                       std::chrono::seconds retention);

// The same for a command that has listed no refs. It makes no request unless the renewal is due by
// the last known retention period, and retries only briefly, since the command may run offline.
void renew_pins_if_due(LocalRepository& repository, Progress& progress);

// The daemon's renewal. It records nothing in the repository, which the user may be deleting: a new
// file would make that fail, or bring `.git` back. Returns whether the repository needs pins.
bool renew_pins_in_background(LocalRepository& repository, ObjectFetcher& fetcher,
                              std::chrono::seconds retention);

// Starts the interval. A new clone has nothing to pin.
void record_pin_renewal(const GitDirectory& directory, std::chrono::seconds retention);

}  // namespace weir::client
