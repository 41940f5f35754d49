#pragma once

#include "client/fetch/blob_fetch.h"
#include "client/following/follow_throttle.h"

namespace weir::client {

// Adds and removes the pieces of fetch/followed_pieces.h during one round. Not thread-safe.
class PieceCache {
 public:
  explicit PieceCache(const Path& followed_directory);

  // Replaces the list for `ref_name` with the pieces for `request`, which has a checkout, and
  // downloads those that are absent. `added_directories` enter the cone with that checkout.
  // Returns the blobs that no piece holds.
  std::vector<RequestedObject> fetch_pieces(FetchContext& context, std::string_view ref_name,
                                            const BlobRequest& request,
                                            const std::vector<std::string>& added_directories,
                                            FollowThrottle& throttle);

  // Removes the lists of refs other than `refs` that are from before `min_unix_time` or not for
  // `base_tree`, and then the pieces that no list names.
  void remove_unused_pieces(std::span<const wire::Ref> refs, const git::ObjectId& base_tree,
                            int64_t min_unix_time) const;

 private:
  // Whether the lists of other refs have the bulk of `request`, as a merged branch's list does.
  bool is_mostly_followed(std::string_view ref_name, const BlobRequest& request) const;
  Path get_list_path(std::string_view ref_name) const;

  const Path directory_;
};

}  // namespace weir::client
