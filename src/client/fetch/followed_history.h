// History that a follower has fetched ahead into the host store (docs/internals/following.md).
//
// It is an ordinary objects directory and a list of tips. A fetch offers the tips as haves, and
// then takes only what its wants reach, so the cluster still decides every fetch.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/fetch/followed_history.pb.h"
#include "client/store/local_repository.h"
#include "util/schema.h"
#include "wire/history.h"

namespace weir::client {

class HostStore;

// The parent of the followed directories of all workspaces.
Path get_followed_root(HostStore& host_store);
// The directory in `host_store` for the followed data of `repository`. A rename of the workspace
// does not change it. Nothing relies on its belonging to that workspace.
Path get_followed_directory(HostStore& host_store, LocalRepository& repository);

// Replaces `path` in one step, with a checksum and without a sync.
void write_checked_file(const Path& path, ByteView content);
// Returns nullopt if the file is absent or damaged.
std::optional<Bytes> read_checked_file(const Path& path);

uint64_t compute_pack_checksum(const Pack& pack);

// Not thread-safe.
class FollowedHistory {
 public:
  struct ReachedObjects {
    absl::flat_hash_set<git::ObjectId> ids;
    std::vector<git::ObjectId> boundary;  // Those with a parent that the workspace lacks.
  };

  // It drops the tips that are absent, or were fetched under another filter or depth. `repository`
  // must outlive this object. Throws corruption or io_failure if a pack cannot be opened.
  FollowedHistory(const Path& followed_directory, LocalRepository& repository);

  const ObjectStore& get_objects() const { return objects_; }
  proto::FollowedTips& get_tips() { return tips_; }
  void write_tips() const;
  // Returns null if it is absent.
  PackPointer find_pack(const proto::FollowedTips::Pack& record) const;

  // Returns `request` as it would be if the workspace had every tip.
  wire::HistoryRequest extend_request(wire::HistoryRequest request) const;

  // Returns the followed objects that `roots` reach and the workspace lacks. `haves` are the
  // workspace's own. Throws corruption if one is damaged, or refers to an object that is gone.
  ReachedObjects find_reached_objects(std::span<const git::ObjectId> roots,
                                      std::span<const git::ObjectId> haves) const;
  // All commits and trees become visible at once. Returns the paths of the new packs.
  std::vector<Path> copy_objects(absl::flat_hash_set<git::ObjectId> ids,
                                 const ObjectStore& destination) const;
  // Stores the result of find_reached_objects() in the workspace.
  void import_objects(std::span<const git::ObjectId> roots,
                      std::span<const git::ObjectId> haves) const;

 private:
  // Links the oldest packs for as long as `roots` reach their tips, and returns those tips. Reading
  // their trees would take ten times as long as a download nearby (journal/following.md).
  std::vector<git::ObjectId> link_reached_packs(std::span<const git::ObjectId> roots,
                                                std::span<const git::ObjectId> haves) const;

  LocalRepository& repository_;
  const ObjectStore objects_;
  proto::FollowedTips tips_;
};

}  // namespace weir::client
