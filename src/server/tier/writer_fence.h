// The object store's side of replication/model/writer_tokens.h. A token is the object
// writers/CLUSTER/TOKEN, once for each key prefix. Those for inherited prefixes stop the deletions
// of a cluster that still runs in the earlier history.
//
// Both functions are safe when several voters run them at once, and throw unavailable.

#pragma once

#include "replication/replicated_log.h"
#include "server/tier/bucket.h"

namespace weir::server {

// Stores a new token, and records a second writer in the log if the bucket has a foreign one.
// Returns whether this cluster is the only known writer. Below kHistoryFormatLevel it returns true.
bool check_sole_writer(Bucket& bucket, replication::ReplicatedLog& log);

// Deletes the foreign tokens under all key prefixes, and submits AdoptObjects.
void adopt_objects(Bucket& bucket, replication::ReplicatedLog& log);

}  // namespace weir::server
