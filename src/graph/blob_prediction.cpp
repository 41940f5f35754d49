#include "graph/blob_prediction.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "git/object_walk.h"
#include "git/tree.h"

namespace weir::graph {
namespace {

using Origin = BlobOrigins::Origin;

// Bounds the commits, changes and tree entries that one source of predictions examines.
constexpr size_t kMaxStepCount = 4 * kMaxPredictedBlobCount;
// The commits that are tested for having both missed blobs.
constexpr CommitPosition kMaxCandidateCommits = 32;
constexpr size_t kSourceCount = 3;

class TreeReader final : public git::ObjectReader {
 public:
  explicit TreeReader(const storage::ObjectReader& reader) : reader_(reader) {}

  git::HashAlgorithm get_algorithm() const override { return reader_.get_algorithm(); }
  std::optional<git::Object> try_read(const git::ObjectId& id) const override {
    const Ordinal ordinal = reader_.get_ordinal(id);
    return git::Object{reader_.get_type(ordinal), Bytes(*reader_.read_content(ordinal))};
  }

 private:
  const storage::ObjectReader& reader_;
};

class Prediction {
 public:
  Prediction(const storage::ObjectReader& reader, HistoryIndex& history,
             const PredictionRequest& request)
      : reader_(reader),
        trees_(reader),
        graph_(history.get_graph()),
        paths_(history.get_paths()),
        origins_(history.get_blob_origins()),
        request_(request),
        seen_(request.missed_blobs.begin(), request.missed_blobs.end()) {
    seen_.insert(request.previous_blob);
  }

  std::vector<Ordinal> run() {
    const Ordinal blob = request_.missed_blobs.front();
    const std::optional<Origin> origin = origins_.find_origin(blob);
    const std::optional<Origin> previous = origins_.find_origin(request_.previous_blob);
    if (!origin || !previous) {
      return {};
    }
    if (origin->path != previous->path) {
      start_source(1);
      add_rest_of_directory(*origin, *previous);
      start_source(2);
      add_earlier_changes(find_shown_commit(*origin));
    }
    start_source(kSourceCount);
    add_versions(*origin);
    return std::move(blobs_);
  }

 private:
  // Each source adds an equal share to the limits, and gets what the earlier ones left.
  void start_source(size_t number) {
    byte_limit_ = request_.max_content_bytes / kSourceCount * number;
    count_limit_ = kMaxPredictedBlobCount * number / kSourceCount;
    step_count_ = 0;
    is_full_ = false;
  }

  bool take_step() { return !is_full_ && ++step_count_ <= kMaxStepCount; }

  void add_blob(Ordinal blob) {
    if (is_full_ || !reader_.is_present(blob) || !seen_.insert(blob).second) {
      return;
    }
    const storage::ObjectInfo info = reader_.get_info(blob);
    if (info.stored_size > kMaxPredictedEntryBytes) {
      return;
    }
    is_full_ = byte_count_ + info.size > byte_limit_ || blobs_.size() == count_limit_;
    if (!is_full_) {
      byte_count_ += info.size;
      blobs_.push_back(blob);
    }
  }

  void add_versions(const Origin& origin) {
    for (const auto list : {&BlobOrigins::list_older_versions, &BlobOrigins::list_newer_versions}) {
      for (const BlobVersion& version :
           (origins_.*list)(origin.path, origin.commit, kMaxPredictedBlobCount)) {
        add_blob(version.blob);
      }
    }
  }

  std::optional<CommitPosition> find_replacing_commit(const Origin& origin) const {
    const std::vector<BlobVersion> next =
        origins_.list_newer_versions(origin.path, origin.commit, 1);
    return next.empty() ? std::nullopt : std::optional(next.front().commit);
  }

  // A log shows a commit's new blobs and those that they replace. So the commit being shown is the
  // oldest that replaces a missed blob.
  CommitPosition find_shown_commit(const Origin& first_origin) const {
    std::optional<CommitPosition> shown;
    for (const Ordinal blob : request_.missed_blobs) {
      const std::optional<Origin> origin = origins_.find_origin(blob);
      if (const auto commit = origin ? find_replacing_commit(*origin) : std::nullopt) {
        shown = std::min(shown.value_or(*commit), *commit);
      }
    }
    return shown.value_or(first_origin.commit);
  }

  void add_earlier_changes(CommitPosition start) {
    absl::btree_set<CommitPosition, std::greater<>> queue = {start};
    while (!queue.empty() && take_step()) {
      const CommitPosition position = *queue.begin();
      queue.erase(queue.begin());
      const CommitRecord& record = graph_.get_record(position);
      queue.insert(record.parents.begin(), record.parents.end());
      for (const Change& change : record.changes) {
        if (!change.is_tree && take_step()) {
          add_blob(change.object);
          for (const BlobVersion& old : origins_.list_older_versions(change.path, position, 1)) {
            add_blob(old.blob);
          }
        }
      }
    }
  }

  bool has_blob(Ordinal root_tree, const Origin& origin, Ordinal blob) const {
    const std::optional<git::PathEntry> entry =
        git::find_path(trees_, reader_.get_id(root_tree), paths_.get_text(origin.path));
    return entry && entry->id == reader_.get_id(blob);
  }

  // Returns the tree of a commit that has both missed blobs, as new as possible.
  std::optional<Ordinal> find_root_tree(const Origin& origin, const Origin& previous) const {
    const CommitPosition begin = std::max(origin.commit, previous.commit);
    const CommitPosition end =
        std::min(find_replacing_commit(origin).value_or(graph_.get_count()),
                 find_replacing_commit(previous).value_or(graph_.get_count()));
    for (CommitPosition index = 0; index <= kMaxCandidateCommits; ++index) {
      const bool is_last = index == kMaxCandidateCommits || begin + index + 1 >= end;
      const Ordinal tree = graph_.get_record(is_last ? begin : end - 1 - index).tree;
      if (reader_.is_present(tree) && has_blob(tree, origin, request_.missed_blobs.front()) &&
          has_blob(tree, previous, request_.previous_blob)) {
        return tree;
      }
      if (is_last) {
        break;
      }
    }
    return std::nullopt;
  }

  // Commands visit a tree in its order, so this goes outwards from the missed path: the entries
  // after it in its directory, then those after that directory, up to the common directory.
  void add_rest_of_directory(const Origin& origin, const Origin& previous) {
    const std::optional<Ordinal> root_tree = find_root_tree(origin, previous);
    if (!root_tree) {
      return;
    }
    PathId path = origin.path;
    do {
      const PathTable::Entry& entry = paths_.get_entry(path);
      path = entry.parent;
      add_entries_after(
          git::find_path(trees_, reader_.get_id(*root_tree), paths_.get_text(path))->id,
          entry.name);
    } while (!is_below(previous.path, path) && take_step());
  }

  bool is_below(PathId path, PathId directory) const {
    while (path > directory) {
      path = paths_.get_entry(path).parent;
    }
    return path == directory;
  }

  void add_entries_after(const git::ObjectId& tree, std::string_view name) {
    std::vector<git::PathEntry> stack;
    push_entries(tree, name, stack);
    while (!stack.empty() && take_step()) {
      const git::PathEntry entry = stack.back();
      stack.pop_back();
      if (entry.mode == git::kModeTree) {
        push_entries(entry.id, {}, stack);
      } else {
        add_blob(reader_.get_ordinal(entry.id));
      }
    }
  }

  // Pushes the trees and blobs after `name`, or all if it is empty, so that the first is on top.
  void push_entries(const git::ObjectId& tree, std::string_view name,
                    std::vector<git::PathEntry>& stack) const {
    const storage::ContentPointer content = reader_.read_content(reader_.get_ordinal(tree));
    const size_t old_size = stack.size();
    bool is_after = name.empty();
    for (const git::TreeEntry& entry : git::TreeView(reader_.get_algorithm(), *content)) {
      if (is_after && (entry.is_tree() || entry.is_blob())) {
        stack.push_back({entry.is_tree() ? git::kModeTree : entry.mode, entry.id});
      }
      is_after |= entry.name == name;
    }
    std::reverse(stack.begin() + static_cast<ptrdiff_t>(old_size), stack.end());
  }

  const storage::ObjectReader& reader_;
  const TreeReader trees_;
  const CommitGraph& graph_;
  const PathTable& paths_;
  const BlobOrigins& origins_;
  const PredictionRequest& request_;

  absl::flat_hash_set<Ordinal> seen_;
  std::vector<Ordinal> blobs_;
  uint64_t byte_count_ = 0;  // The content of `blobs_`.

  // Of the current source.
  uint64_t byte_limit_ = 0;
  size_t count_limit_ = 0;
  size_t step_count_ = 0;
  bool is_full_ = false;
};

}  // namespace

std::vector<Ordinal> predict_blobs(const storage::ObjectReader& reader, HistoryIndex& history,
                                   const PredictionRequest& request) {
  if (request.missed_blobs.empty() || request.max_content_bytes == 0) {
    return {};
  }
  return Prediction(reader, history, request).run();
}

}  // namespace weir::graph
