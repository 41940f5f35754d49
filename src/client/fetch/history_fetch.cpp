#include "client/fetch/history_fetch.h"

#include <algorithm>
#include <deque>

#include "client/fetch/history_slices.h"
#include "client/fetch/incoming_packs.h"
#include "client/fetch/reference_check.h"
#include "client/fetch/workers.h"
#include "client/large_files/download.h"
#include "client/store/commit_graph_writer.h"
#include "client/store/pack_writer.h"

namespace weir::client {
namespace {

constexpr size_t kMinThreadCount = 8;
constexpr size_t kMaxThreadCount = 64;
// A plan is replaced if compaction removes a segment that it names, or if it proves incomplete.
constexpr int kMaxPlanCount = 4;

size_t get_thread_count() {
  return std::clamp(get_core_count(), kMinThreadCount, kMaxThreadCount);
}

// Executes one plan. Slices are taken in order, so few packs are open at once.
class HistoryFetch {
 public:
  HistoryFetch(Remote& remote, ObjectStore& store, const wire::HistoryRequest& request,
               wire::HistoryPlan plan, const IncomingPacks& incoming, TransferProgress& progress)
      : remote_(remote),
        store_(store),
        request_(request),
        plan_(std::move(plan)),
        incoming_(incoming),
        progress_(progress),
        required_(RequiredTypes::for_fetch(
            request.filter.empty() ? git::ObjectFilter() : git::ObjectFilter::parse(request.filter),
            !request.haves.empty())),
        references_(plan_.slices.size()) {
    if (request.haves.empty() &&
        !std::filesystem::exists(store.get_directory() / "info" / "commit-graph")) {
      commit_graph_.emplace(store.get_algorithm());
    }
  }

  HistoryFetchResult run() {
    open_packs();
    run_on_workers<Bytes>(plan_.slices.size(), get_thread_count(),
                          [&](size_t index, Bytes& buffer) { process_slice(index, buffer); });
    fetch_large_blobs();
    std::vector<const Pack*> packs;
    for (const IncomingPack& pack : packs_) {
      packs.push_back(pack.store.get_packs().at(0));
    }
    check_complete(packs);
    // Git takes a tip in a promisor pack as proof of its history, so tips become visible last.
    std::ranges::stable_partition(packs, [&](const Pack* pack) {
      return std::ranges::none_of(request_.wants, [&](const git::ObjectId& id) {
        return pack->get_index().find_position(id).has_value();
      });
    });
    incoming_.publish(packs);
    if (commit_graph_) {
      commit_graph_->write(store_.get_directory());
    }
    return {.object_count = object_count_, .byte_count = byte_count_};
  }

 private:
  struct IncomingPack {
    IncomingPack(const SliceGroup& slices, const Path& directory, git::HashAlgorithm algorithm)
        : slices(slices), store(directory, algorithm), pending_count(slices.end - slices.begin) {}

    const SliceGroup slices;
    const ObjectStore store;
    std::unique_ptr<PackWriter> writer;  // Null once the pack is finished.
    bool is_resumed = false;             // An earlier fetch finished it.
    std::atomic<size_t> pending_count;
  };

  // What is kept of the objects of a slice, or of a resumed pack.
  struct Summary {
    explicit Summary(RequiredTypes required) : references(required) {}

    std::vector<git::PackIndexEntry> entries;
    ReferenceCollector references;
    std::vector<std::pair<git::ObjectId, Bytes>> commits;
  };

  void open_packs() {
    const std::vector<SliceGroup> groups = group_slices(plan_.slices);
    std::vector<std::string> names;
    for (const SliceGroup& group : groups) {
      IncomingPack& pack = packs_.emplace_back(group, incoming_.get_objects_directory(group.name),
                                               store_.get_algorithm());
      // An interrupted publish() has moved the .promisor file first.
      pack.is_resumed = std::ranges::any_of(pack.store.get_packs(), &Pack::is_promisor);
      if (pack.is_resumed) {
        names.push_back(group.name);
      }
      progress_.add_expected(TransferPhase::history, group.object_count);
    }
    incoming_.keep_only(names);
    for (IncomingPack& pack : packs_) {
      if (!pack.is_resumed) {
        pack.writer = std::make_unique<PackWriter>(
            pack.store, PackWriterOptions{.expected_entry_count = pack.slices.object_count});
      }
    }
  }

  void process_slice(size_t index, Bytes& buffer) {
    IncomingPack& pack = *std::ranges::upper_bound(
        packs_, index, {}, [](const IncomingPack& candidate) { return candidate.slices.end; });
    if (pack.is_resumed) {
      if (index == pack.slices.begin) {
        reread_pack(*pack.store.get_packs().front(), index);
      }
      return;
    }
    const wire::HistorySlice& slice = plan_.slices[index];
    download_history_slice(remote_, slice, plan_.slices.size() > 1, buffer, [&](ByteView data) {
      Summary summary(required_);
      resolve_history_slice(store_.get_algorithm(), slice, data,
                            [&](const git::ResolvedObject& object) { summarize(object, summary); });
      pack.writer->append_run(data, summary.entries);
      record_summary(summary, index, data.size());
    });
    if (--pack.pending_count == 0) {
      pack.writer->commit();
      pack.writer.reset();
    }
  }

  // The references and commits of a resumed pack were not saved, so they are derived again.
  void reread_pack(const Pack& pack, size_t first_slice_index) {
    Summary summary(required_);
    git::resolve_run(pack.get_data().substr(git::kPackHeaderSize),
                     {.algorithm = store_.get_algorithm()}, [&](const git::ResolvedObject& object) {
                       if (!pack.get_index().find_position(object.id)) {
                         throw Error(ErrorCode::corruption, "{} is damaged",
                                     pack.get_path().string());
                       }
                       summarize(object, summary);
                     });
    record_summary(summary, first_slice_index, 0);
  }

  void summarize(const git::ResolvedObject& object, Summary& summary) const {
    summary.entries.push_back(
        {.id = object.id, .crc = git::compute_entry_crc(object.entry), .offset = object.offset});
    summary.references.add_object(object);
    if (commit_graph_ && object.type == git::ObjectType::commit) {
      summary.commits.emplace_back(object.id, object.content);
    }
  }

  void record_summary(Summary& summary, size_t slice_index, uint64_t byte_count) {
    references_[slice_index] = summary.references.take_unresolved(summary.entries);
    for (const auto& [id, content] : summary.commits) {
      commit_graph_->add_commit(id, content);
    }
    object_count_ += summary.entries.size();
    byte_count_ += byte_count;
    progress_.add_received(TransferPhase::history, summary.entries.size(), byte_count);
  }

  // A blob refers to nothing, so it can be visible at once.
  void fetch_large_blobs() {
    LargeBlobDownloader downloader(remote_, &store_, progress_);
    progress_.add_expected(TransferPhase::blobs, plan_.large_blobs.size());
    run_on_threads(plan_.large_blobs.size(), kMinThreadCount, [&](size_t index) {
      const wire::LargeBlob& blob = plan_.large_blobs[index];
      if (!store_.contains(blob.id)) {
        downloader.download({blob});
        ++object_count_;
      }
      progress_.add_received(TransferPhase::blobs, 1, 0);
    });
  }

  void check_complete(const std::vector<const Pack*>& packs) {
    Bytes& wants = references_.emplace_back();
    for (const git::ObjectId& id : request_.wants) {
      wants.append(id.get_bytes());
    }
    if (const std::optional<git::ObjectId> id = find_absent_reference(references_, packs, store_)) {
      throw Error(ErrorCode::corruption, "the received history is incomplete: it lacks object {}",
                  *id);
    }
    references_ = {};
  }

  Remote& remote_;
  ObjectStore& store_;
  const wire::HistoryRequest& request_;
  const wire::HistoryPlan plan_;
  const IncomingPacks& incoming_;
  TransferProgress& progress_;
  const RequiredTypes required_;

  std::deque<IncomingPack> packs_;
  std::vector<Bytes> references_;                  // By slice.
  std::optional<CommitGraphWriter> commit_graph_;  // For a clone only.
  std::atomic<uint64_t> object_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace

HistoryFetchResult fetch_history(Remote& remote, ObjectStore& store,
                                 const wire::HistoryRequest& request, TransferProgress& progress) {
  if (request.wants.empty()) {
    return {};
  }
  const IncomingPacks incoming(store);
  for (int plan_count = 1;; ++plan_count) {
    wire::HistoryPlan plan = request_history_plan(remote, request);
    try {
      return HistoryFetch(remote, store, request, std::move(plan), incoming, progress).run();
    } catch (const Error& error) {
      const bool is_damaged =
          error.get_code() == ErrorCode::corruption || error.get_code() == ErrorCode::invalid_input;
      if (is_damaged) {
        incoming.keep_only({});
        remote.avoid_preferred_node();
      }
      if (plan_count == kMaxPlanCount ||
          !(is_damaged || error.get_code() == ErrorCode::not_found)) {
        throw;
      }
    }
  }
}

HistoryFetchResult stream_history(Remote& remote, const wire::HistoryRequest& request,
                                  size_t thread_count) {
  const wire::HistoryPlan plan = request_history_plan(remote, request);
  std::atomic<uint64_t> object_count = 0;
  std::atomic<uint64_t> byte_count = 0;
  run_on_workers<Bytes>(
      plan.slices.size(), thread_count != 0 ? thread_count : get_thread_count(),
      [&](size_t index, Bytes& buffer) {
        const wire::HistorySlice& slice = plan.slices[index];
        download_history_slice(remote, slice, plan.slices.size() > 1, buffer, [&](ByteView data) {
          resolve_history_slice(request.algorithm, slice, data, [](const git::ResolvedObject&) {});
          object_count += slice.object_count;
          byte_count += data.size();
        });
      });
  return {.object_count = object_count, .byte_count = byte_count};
}

}  // namespace weir::client
