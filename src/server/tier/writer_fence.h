// The object store's side of replication/model/writer_tokens.h. A token is the object
// writers/CLUSTER/TOKEN, once for each key prefix. Those for inherited prefixes stop the deletions
// of a cluster that still runs in the earlier history. A token holds its cluster's membership and
// the URLs of the voters that it has replaced. A clone's token under its original's prefix holds
// neither. A token under the prefix of a ReplacedHistory also has a *claim*, which stops every
// cluster that continues that history, whatever its URLs.
//
// The functions are safe when several voters run them at once, and throw unavailable.

#pragma once

#include "replication/model/history.h"
#include "replication/replica.h"
#include "server/tier/bucket.h"

namespace weir::server {

// Stores a new token, and records a second writer in the log if the bucket has a foreign one.
// Returns whether this cluster is the only known writer. Below kHistoryFormatLevel it returns true.
bool check_sole_writer(Bucket& bucket, replication::ReplicatedLog& log);

struct ForeignToken {
  std::string key;
  // With a claim, it lists the URLs of the reader's voters.
  replication::Membership membership;
};

// Returns the foreign tokens that may show a recovery of the cluster of `state`.
std::vector<ForeignToken> read_foreign_tokens(Bucket& bucket, const replication::State& state);

// Deletes the foreign tokens under all key prefixes, and submits AdoptObjects.
void adopt_objects(Bucket& bucket, replication::ReplicatedLog& log);

}  // namespace weir::server
