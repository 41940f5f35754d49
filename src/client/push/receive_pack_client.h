#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/push/outgoing_objects.h"
#include "client/push/ref_push.h"

namespace weir::client {

// Sends `updates` and a pack of `objects` with Git's push protocol, and sets the status of each
// update. A request that is cut is repeated on another node; the cluster gives all copies one
// outcome. Throws conflict, with no ref changed, if the cluster could not store the objects.
void send_ref_updates(LocalRepository& repository, ObjectFetcher& fetcher,
                      std::span<RefPush* const> updates, std::span<const OutgoingObject> objects,
                      const PushOptions& options);

// Stores `objects` of the push that has `update`, and changes no ref. It throws as the above does.
// An earlier release may store nothing, if a rule forbids submits.
void send_objects(LocalRepository& repository, ObjectFetcher& fetcher, const RefPush& update,
                  std::span<const OutgoingObject> objects, const PushOptions& options);

}  // namespace weir::client
