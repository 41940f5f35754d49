#include "client/fetch/history_transfer.h"

#include <algorithm>

#include "client/fetch/workers.h"
#include "client/large_files/download.h"

namespace weir::client {
namespace {

constexpr size_t kLargeBlobThreadCount = 8;
// Above what a slice usually holds. Growing a buffer would fault in each page twice, and
// unused capacity costs only address space.
constexpr size_t kSliceReservedBytes = 8 * kMebibyte;

// No group of slices has this name.
constexpr std::string_view kTreePackName = "bundled-trees";

constexpr size_t kMinEntryBytes = 9;  // A header, and the zlib stream of nothing.

// Counts the objects in the slices of `kind`, or in all slices.
uint64_t count_objects(const wire::HistoryPlan& plan, std::optional<wire::SliceKind> kind = {}) {
  uint64_t count = 0;
  for (const wire::HistorySlice& slice : plan.slices) {
    if (slice.kind == kind.value_or(slice.kind)) {
      count += std::min<uint64_t>(slice.object_count, UINT32_MAX);
    }
  }
  return count;
}

}  // namespace

HistoryTransfer::HistoryTransfer(FetchContext& context, ObjectStore& store,
                                 const wire::HistoryRequest& request, const wire::HistoryPlan& plan,
                                 const IncomingPacks& incoming, TransferProgress& progress)
    : context_(context),
      slice_context_(context.for_transfer(estimate_bytes(plan) <= kMaxSmallHistoryBytes)),
      store_(store),
      request_(request),
      plan_(plan),
      tree_bundles_(plan.tree_bundles.empty() ? wire::BundlePlan()
                                              : wire::BundlePlan::decode(plan.tree_bundles)),
      incoming_(incoming),
      progress_(progress),
      required_(RequiredTypes::for_request(request)),
      reference_check_(store.get_algorithm(), count_objects(plan) + tree_bundles_.count_trees()) {
  if (request.shallow && plan.boundary_change) {
    boundary_.insert(request.shallow->boundary.begin(), request.shallow->boundary.end());
    boundary_.insert(plan.boundary_change->added.begin(), plan.boundary_change->added.end());
    for (const git::ObjectId& id : plan.boundary_change->removed) {
      boundary_.erase(id);
    }
  }
  if (request.haves.empty() && boundary_.empty() &&
      !std::filesystem::exists(store.get_directory() / "info" / "commit-graph")) {
    commit_graph_.emplace(store.get_algorithm());
    if (const uint64_t commit_count = count_objects(plan, wire::SliceKind::commits)) {
      commit_graph_->reserve(commit_count);
      commit_slice_kind_ = wire::SliceKind::commits;
    }
    pending_commit_slice_count_ =
        std::ranges::count(plan.slices, commit_slice_kind_, &wire::HistorySlice::kind);
  }
}

HistoryFetchResult HistoryTransfer::run(size_t thread_count, const HistoryFetchHooks& hooks) {
  read_have_tree_ = hooks.read_tree;
  open_packs();
  const std::unique_ptr<Prefetch> prefetch =
      prefetch_history_slices(context_, list_absent_slices());
  process_slices(thread_count);
  // The bases of the edits must be readable, so the other packs are finished first.
  receive_tree_bundles(thread_count);
  if (hooks.import_objects) {
    std::vector<git::ObjectId> ids = reference_check_.list_unmatched();
    std::ranges::copy(request_.wants, std::back_inserter(ids));
    hooks.import_objects(ids);
  }
  fetch_large_blobs();
  check_complete();

  PackList packs;
  if (tree_pack_) {
    packs.push_back(tree_pack_);
  }
  for (const IncomingPack& pack : packs_) {
    packs.push_back(pack.store.get_packs().at(0));
  }
  // Git takes a tip in a promisor pack as proof of its history, so tips become visible last.
  std::ranges::stable_partition(packs, [&](const PackPointer& pack) {
    return std::ranges::none_of(request_.wants, [&](const git::ObjectId& id) {
      return pack->get_index().find_position(id).has_value();
    });
  });
  incoming_.publish(packs);
  if (is_commit_graph_staged_.valid() && is_commit_graph_staged_.get()) {
    commit_graph_->publish();
  }
  return {.object_count = object_count_, .byte_count = byte_count_};
}

void HistoryTransfer::open_packs() {
  std::vector<std::string> resumed_names;
  for (const SliceGroup& group : group_slices(plan_.slices)) {
    IncomingPack& pack = packs_.emplace_back(group, incoming_.get_objects_directory(group.name),
                                             store_.get_algorithm());
    // An interrupted publish() has moved the .promisor file first.
    if (const auto files = pack.store.get_packs(); !files.empty() && files.front()->is_promisor()) {
      if (auto ranges = read_slice_ranges(pack.store.get_directory(), pack.ranges.size(),
                                          files.front()->get_data().size())) {
        pack.ranges = std::move(*ranges);
        pack.is_resumed = true;
        resumed_names.push_back(group.name);
      }
    }
    progress_.add_expected(TransferPhase::history, group.object_count);
  }
  progress_.add_expected(TransferPhase::history, tree_bundles_.count_trees());
  incoming_.keep_only(resumed_names);
  for (IncomingPack& pack : packs_) {
    if (!pack.is_resumed) {
      pack.store.refresh();  // It may have listed a pack that is now removed.
      pack.writer = create_incoming_pack(pack.store, pack.slices.object_count);
    }
  }
}

std::vector<const wire::HistorySlice*> HistoryTransfer::list_absent_slices() const {
  std::vector<const wire::HistorySlice*> slices;
  for (const IncomingPack& pack : packs_) {
    for (size_t index = pack.slices.begin; index < pack.slices.end && !pack.is_resumed; ++index) {
      slices.push_back(&plan_.slices[index]);
    }
  }
  return slices;
}

// Slices are taken in order, so few packs are unfinished at any time.
void HistoryTransfer::process_slices(size_t thread_count) {
  run_on_workers<Bytes>(plan_.slices.size(), thread_count, [&](size_t index, Bytes& buffer) {
    IncomingPack& pack = *std::ranges::upper_bound(
        packs_, index, {}, [](const IncomingPack& candidate) { return candidate.slices.end; });
    if (pack.is_resumed) {
      reread_slice(index, pack);
      return;
    }
    buffer.reserve(kSliceReservedBytes);
    download_history_slice(slice_context_, plan_.slices[index], plan_.slices.size() > 1,
                           estimate_bytes(plan_), buffer,
                           [&](ByteView data) { receive_slice(index, pack, data); });
    if (--pack.pending_count == 0) {
      write_slice_ranges(pack.store.get_directory(), pack.ranges);
      pack.writer->commit();
      pack.writer.reset();
    }
  });
}

void HistoryTransfer::receive_tree_bundles(size_t thread_count) {
  if (tree_bundles_.pieces.empty()) {
    return;
  }
  const BundledTrees trees(store_.get_algorithm(), tree_bundles_,
                           download_tree_pieces(context_, tree_bundles_, thread_count),
                           std::bind_front(&HistoryTransfer::read_base_tree, this), thread_count);
  reference_check_.add_objects({}, trees.list_external_subtrees());
  if (trees.get_count() > 0) {
    const ObjectStore store(incoming_.get_objects_directory(std::string(kTreePackName)),
                            store_.get_algorithm());
    const std::unique_ptr<PackWriter> writer = create_incoming_pack(store, trees.get_count());
    trees.write_trees(*writer, thread_count, [&](std::span<const git::PackIndexEntry> entries) {
      reference_check_.add_objects(entries, {});
    });
    writer->commit();
    tree_pack_ = store.get_packs().at(0);
  }
  object_count_ += trees.get_count();
  byte_count_ += trees.get_received_bytes();
  progress_.add_received(TransferPhase::history, tree_bundles_.count_trees(),
                         trees.get_received_bytes());
}

void HistoryTransfer::receive_slice(size_t index, IncomingPack& pack, ByteView data) {
  const wire::HistorySlice& slice = plan_.slices[index];
  Summary summary;
  summary.entries.reserve(std::min<uint64_t>(slice.object_count, data.size() / kMinEntryBytes));
  resolve_history_slice(
      store_.get_algorithm(), slice, data, [&](const git::ResolvedObject& object) {
        summarize(object, summary);
        summary.entries.push_back({object.id, git::compute_entry_crc(object.entry), object.offset});
      });
  pack.ranges[index - pack.slices.begin] = {pack.writer->append_run(data, summary.entries),
                                            data.size()};
  record_summary(summary, index, data.size());
}

// The references and commits of a resumed pack were not saved, so they are derived again.
void HistoryTransfer::reread_slice(size_t index, const IncomingPack& pack) {
  const Pack& file = *pack.store.get_packs().front();
  const SliceRange range = pack.ranges[index - pack.slices.begin];
  const wire::HistorySlice& slice = plan_.slices[index];
  Summary summary;
  resolve_history_slice(
      store_.get_algorithm(), slice, file.get_data().substr(range.offset, range.size),
      [&](const git::ResolvedObject& object) {
        if (!file.get_index().find_position(object.id)) {
          throw Error(ErrorCode::corruption, "{} is damaged", file.get_path().string());
        }
        summarize(object, summary);
        summary.entries.push_back({.id = object.id});
      });
  record_summary(summary, index, 0);
}

std::optional<git::Object> HistoryTransfer::read_base_tree(const git::ObjectId& id) const {
  for (const IncomingPack& pack : packs_) {
    if (plan_.slices[pack.slices.begin].kind == wire::SliceKind::history &&
        pack.store.contains(id)) {
      return pack.store.try_read(id);
    }
  }
  if (std::optional<git::Object> tree = read_have_tree_ ? read_have_tree_(id) : std::nullopt) {
    return tree;
  }
  return store_.try_read(id);
}

void HistoryTransfer::summarize(const git::ResolvedObject& object, Summary& summary) const {
  RequiredTypes required = required_;
  required.commits &= object.type != git::ObjectType::commit || !boundary_.contains(object.id);
  append_references(summary.references, object, required);
  if (commit_graph_ && object.type == git::ObjectType::commit) {
    summary.commits.emplace_back(object.id, object.content);
  }
}

void HistoryTransfer::record_summary(Summary& summary, size_t index, uint64_t byte_count) {
  reference_check_.add_objects(summary.entries, summary.references);
  if (commit_graph_ && plan_.slices[index].kind == commit_slice_kind_) {
    commit_graph_->add_commits(summary.commits);
    if (--pending_commit_slice_count_ == 0) {
      is_commit_graph_staged_ = std::async(
          std::launch::async, [this] { return commit_graph_->stage(store_.get_directory()); });
    }
  }
  object_count_ += summary.entries.size();
  byte_count_ += byte_count;
  progress_.add_received(TransferPhase::history, summary.entries.size(), byte_count);
}

// A blob refers to nothing, so it can be visible at once.
void HistoryTransfer::fetch_large_blobs() {
  LargeBlobDownloader downloader(context_, &store_, progress_);
  progress_.add_expected(TransferPhase::blobs, plan_.large_blobs.size());
  run_on_threads(plan_.large_blobs.size(), kLargeBlobThreadCount, [&](size_t index) {
    const wire::LargeBlob& blob = plan_.large_blobs[index];
    if (!store_.contains(blob.id)) {
      downloader.download({blob});
      ++object_count_;
    }
    progress_.add_received(TransferPhase::blobs, 1, 0);
  });
}

void HistoryTransfer::check_complete() {
  Bytes wants;
  for (const git::ObjectId& id : request_.wants) {
    wants.append(id.get_bytes());
  }
  reference_check_.add_objects({}, wants);
  if (const std::optional<git::ObjectId> id = reference_check_.find_absent(store_)) {
    throw Error(ErrorCode::corruption, "the received history is incomplete: it lacks object {}",
                *id);
  }
}

}  // namespace weir::client
