#pragma once

#include "client/fetch/followed_history.h"
#include "client/sources/fetch_context.h"
#include "client/transport/progress.h"

namespace weir::client {

// Adds, merges and removes the increments of followed history. It only reads the workspace. One
// process at a time may use it for one directory. Not thread-safe.
class HistoryCache {
 public:
  // A sync links each needed increment, at the cost of two syncs of a directory.
  static constexpr size_t kMaxIncrementCount = 12;
  static constexpr std::string_view kScratchDirectoryName = "scratch";

  // `repository` must outlive it.
  HistoryCache(Path followed_directory, LocalRepository& repository);

  // The workspace's objects together with the followed ones.
  const ObjectStore& get_objects() const { return *view_; }
  size_t get_increment_count() const { return history_->get_increments().size(); }
  // Whether the workspace or an increment has `tip` with its history.
  bool has_history(const git::ObjectId& tip) const;

  // Fetches `tip` as a new increment. It stores nothing if `tip` is no commit.
  void fetch_history(FetchContext& context, const git::ObjectId& tip, TransferProgress& progress);

  // Removes the increments that are unusable or imported, and those from before `min_unix_time`
  // that none of `tips` needs. Then it bounds their number.
  void compact_increments(std::span<const git::ObjectId> tips, int64_t min_unix_time);

 private:
  void load_increments();
  // Returns an empty directory whose alternates are the workspace and every increment.
  Path create_scratch_directory(std::string_view name) const;
  void merge_increments(std::span<const HistoryIncrement> increments) const;
  void publish_increment(const HistoryIncrement& increment) const;

  const Path directory_;
  LocalRepository& repository_;
  const std::vector<git::ObjectId> haves_;
  std::optional<FollowedHistory> history_;
  std::optional<ObjectStore> view_;
};

// Makes the objects of `directories` readable through the objects directory `directory`.
void write_alternates(const Path& directory, std::span<const Path> directories);

}  // namespace weir::client
