// Finds what a push has to send. The cluster holds the closure of each of its objects, so asking it
// about ids replaces negotiation over refs. An object that the workspace lacks was promised by the
// cluster, so nothing is ever downloaded.

#pragma once

#include <map>
#include <span>

#include "client/store/object_store.h"
#include "client/transport/remote.h"
#include "wire/history.h"

namespace weir::client {

struct OutgoingObject {
  git::ObjectId id;
  // The version at the same path in a parent commit. The cluster has it, or it is sent earlier.
  std::optional<git::ObjectId> base_id;
  uint64_t size = 0;
};

struct OutgoingObjects {
  std::vector<OutgoingObject> small_objects;  // They travel in a pack.
  std::vector<wire::LargeBlob> large_blobs;   // They travel as chunks.
  // The path of each tree and blob that the new commits add, and that is not stored.
  std::map<git::ObjectId, std::string> absent_paths;
};

// Returns the local objects that `tips` reach and that the cluster lacks.
OutgoingObjects find_outgoing_objects(Remote& remote, const ObjectStore& store,
                                      std::span<const git::ObjectId> tips);

// The same with no request, for a small push whose new commits descend from `known_commits`, which
// the cluster has had lately, or from their nearest ancestors. Otherwise it returns nullopt. The
// cluster may have some of the result, and refuses the pack if it lacks something else.
std::optional<OutgoingObjects> guess_outgoing_objects(
    const ObjectStore& store, std::span<const git::ObjectId> tips,
    const std::vector<git::ObjectId>& known_commits);

// Keeps only the bases that are among `objects`, so that their pack is self-contained.
void remove_cluster_bases(std::span<OutgoingObject> objects);

// Writes a thin pack of `objects`, compressed on all cores. Each delta family is contiguous,
// so that the server can verify it while the rest arrives.
void write_outgoing_pack(const ObjectStore& store, std::span<const OutgoingObject> objects,
                         Sink& output);

}  // namespace weir::client
