#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/fetch/blob_fetch.h"
#include "client/host_store/host_store.h"
#include "client/store/local_repository.h"
#include "git/sparse_profile.h"

namespace weir::client {

// The blobs that a follower has fetched. They are in an objects directory of its own, whose packs
// it offers to the host store as a workspace does. It only reads the workspace. Not thread-safe.
class FollowedBlobs {
 public:
  // The references must outlive it.
  FollowedBlobs(const Path& followed_directory, LocalRepository& repository, HostStore& host_store);

  // Fetches those of `request.blobs` that neither it nor the workspace has.
  void fetch_blobs(FetchContext& context, BlobRequest request, BlobConsumer& consumer,
                   TransferProgress& progress);

  // Returns nullopt if neither it nor the workspace has `id`.
  std::optional<git::Object> try_read(const git::ObjectId& id) const;

  // Removes the packs that the workspace has linked, and those from before `min_unix_time` that
  // have none of `needed_ids`. Then it bounds their number.
  void compact_packs(const absl::flat_hash_set<git::ObjectId>& needed_ids, int64_t min_unix_time);

 private:
  ObjectStore open_objects() const;

  const Path directory_;
  LocalRepository& repository_;
  HostStore& host_store_;
};

git::SparseProfile add_profile_directory(const git::SparseProfile& cone);

// The blobs that a sync from `base_cone` of `base_tree` to `cone` of `target_tree` needs. A zero
// `base_tree` is empty.
BlobRequest plan_followed_blobs(const git::ObjectSource& trees, const git::SparseProfile& base_cone,
                                const git::ObjectId& base_tree, const git::SparseProfile& cone,
                                const git::ObjectId& target_tree);

}  // namespace weir::client
