#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <future>

#include "client/fetch/bundled_trees.h"
#include "client/fetch/history_fetch.h"
#include "client/fetch/history_slices.h"
#include "client/fetch/incoming_packs.h"
#include "client/fetch/reference_check.h"
#include "client/fetch/slice_ranges.h"
#include "client/store/commit_graph_writer.h"
#include "client/store/pack_writer.h"

namespace weir::client {

// Executes one history plan: each slice is downloaded, verified and appended to its pack by one
// thread, and the packs are published once the history is proved complete.
class HistoryTransfer {
 public:
  // The arguments must outlive the transfer.
  HistoryTransfer(FetchContext& context, ObjectStore& store, const wire::HistoryRequest& request,
                  const wire::HistoryPlan& plan, const IncomingPacks& incoming,
                  TransferProgress& progress);

  // Call it once. Throws not_found if the cluster no longer has a slice, and corruption or
  // invalid_input if the history is incomplete or a resumed pack is damaged.
  HistoryFetchResult run(size_t thread_count, const HistoryFetchHooks& hooks);

 private:
  struct IncomingPack {
    IncomingPack(const SliceGroup& slices, const Path& directory, git::HashAlgorithm algorithm)
        : slices(slices),
          store(directory, algorithm),
          ranges(slices.end - slices.begin),
          pending_count(slices.end - slices.begin) {}

    const SliceGroup slices;
    const ObjectStore store;
    std::vector<SliceRange> ranges;      // Each is set by the thread that appends its slice.
    std::unique_ptr<PackWriter> writer;  // Null once the pack is finished.
    bool is_resumed = false;             // An earlier fetch finished it.
    std::atomic<size_t> pending_count;   // Of its slices.
  };

  // What is kept of the objects of a slice.
  struct Summary {
    std::vector<git::PackIndexEntry> entries;
    Bytes references;  // Raw ids.
    std::vector<std::pair<git::ObjectId, Bytes>> commits;
  };

  void open_packs();
  std::vector<const wire::HistorySlice*> list_absent_slices() const;
  void process_slices(size_t thread_count);
  void receive_tree_bundles(size_t thread_count);
  void receive_slice(size_t index, IncomingPack& pack, ByteView data);
  void reread_slice(size_t index, const IncomingPack& pack);
  std::optional<git::Object> read_base_tree(const git::ObjectId& id) const;
  void summarize(const git::ResolvedObject& object, Summary& summary) const;
  void record_summary(Summary& summary, size_t index, uint64_t byte_count);
  void fetch_large_blobs();
  void check_complete();

  FetchContext& context_;
  FetchContext slice_context_;
  ObjectStore& store_;
  TreeReader read_have_tree_;  // May be empty.
  const wire::HistoryRequest& request_;
  const wire::HistoryPlan& plan_;
  const wire::BundlePlan tree_bundles_;
  const IncomingPacks& incoming_;
  TransferProgress& progress_;
  const RequiredTypes required_;
  absl::flat_hash_set<git::ObjectId> boundary_;  // Commits that may arrive without their parents.

  std::deque<IncomingPack> packs_;
  PackPointer tree_pack_;  // From `tree_bundles_`, or null.
  ReferenceCheck reference_check_;
  std::atomic<uint64_t> object_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;

  // For a clone only. The graph is built as soon as the slices that hold commits are in.
  std::optional<CommitGraphWriter> commit_graph_;
  wire::SliceKind commit_slice_kind_ = wire::SliceKind::history;
  std::atomic<size_t> pending_commit_slice_count_ = 0;
  std::future<bool> is_commit_graph_staged_;
};

}  // namespace weir::client
