#pragma once

#include "client/fetch/followed_history.h"
#include "client/sources/fetch_context.h"
#include "client/transport/progress.h"
#include "wire/refs.h"

namespace weir::client {

// Adds and removes followed history. It only reads the workspace. One process at a time may use it
// for one directory. Not thread-safe.
class HistoryCache {
 public:
  // `repository` must outlive it.
  HistoryCache(const Path& followed_directory, LocalRepository& repository);

  // The followed objects together with the workspace's. New packs go to the former.
  ObjectStore& get_objects() { return view_; }
  const ObjectStore& get_objects() const { return view_; }

  // Makes the value of `ref` a tip, unless the workspace has it or it is no commit. `run_transfer`
  // gets the download, if one is needed.
  void fetch_history(FetchContext& context, const wire::Ref& ref, TransferProgress& progress,
                     absl::FunctionRef<void(absl::FunctionRef<void()>)> run_transfer);

  // Removes the tips of refs other than `refs` that were last listed before `min_unix_time`.
  // Returns whether there were any.
  bool remove_unlisted_tips(std::span<const wire::Ref> refs, int64_t min_unix_time);
  // Reads all that the tips reach. It removes the rest if that is most of the objects, or if the
  // list of packs is outdated. It removes a damaged or incomplete history whole.
  void collect_garbage();

 private:
  // Appends the packs that the list lacks to it.
  void record_new_packs(const std::vector<Bytes>& tips);
  void merge_newest_packs();

  LocalRepository& repository_;
  const std::vector<git::ObjectId> haves_;
  FollowedHistory history_;
  ObjectStore view_;
};

}  // namespace weir::client
