#include "graph/blob_prediction.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "git/object_walk.h"
#include "git/tree_diff.h"
#include "graph/query/blob_origins.h"
#include "storage/stored_objects.h"

namespace weir::graph {
namespace {

// Bounds the tree entries that one prediction examines.
constexpr size_t kMaxStepCount = 4 * kMaxPredictedBlobCount;
// The commits that are tested for having both missed blobs.
constexpr CommitPosition kMaxCandidateCommits = 32;
// A log goes on with the commits that are next in time. They are sought among this many positions
// on each side.
constexpr CommitPosition kCommitWindowRadius = 8192;
constexpr size_t kShareCount = 3;
constexpr uint64_t kMinCostDivisor = 8;
constexpr uint64_t kMaxTextBytes = 2 * kMebibyte;
constexpr uint64_t kMinTextCompressionRatio = 3;

bool is_art(const storage::ObjectInfo& info) {
  return info.stored_size > kMaxPredictedEntryBytes &&
         (info.size > kMaxTextBytes || info.stored_size * kMinTextCompressionRatio > info.size);
}

class Prediction {
 public:
  Prediction(const storage::ObjectReader& reader, HistoryIndex& history,
             const PredictionRequest& request)
      : reader_(reader),
        trees_(reader),
        graph_(history.get_graph()),
        paths_(history.get_paths()),
        request_(request),
        seen_(request.missed_blobs.begin(), request.missed_blobs.end()) {
    seen_.insert(request.previous_blob);
    origins_ = find_blob_origins(graph_, std::vector(seen_.begin(), seen_.end()));
  }

  std::vector<Ordinal> run() {
    const Ordinal blob = request_.missed_blobs.front();
    const std::optional<BlobOrigin> origin = find_origin(blob);
    const std::optional<BlobOrigin> previous = find_origin(request_.previous_blob);
    if (!origin || !previous) {
      return {};
    }
    if (std::ranges::all_of(origins_,
                            [&](const auto& entry) { return entry.second.path == origin->path; })) {
      start_source(kShareCount);
      add_versions(*origin);
    } else if (request_.missed_blobs.size() > 1) {
      start_source(kShareCount);
      add_earlier_changes(find_shown_commit());
    } else {
      start_source(1);
      add_rest_of_directory(*origin, *previous);
      start_source(2);
      add_earlier_changes(find_shown_commit());
      start_source(kShareCount);
      add_versions(*origin);
    }
    return std::move(blobs_);
  }

 private:
  // The next source may fill the prediction up to `share_count` shares of the limits.
  void start_source(size_t share_count) {
    byte_limit_ = request_.budget_bytes / kShareCount * share_count;
    count_limit_ = kMaxPredictedBlobCount * share_count / kShareCount;
    step_count_ = 0;
    is_full_ = false;
  }

  bool take_step() { return !is_full_ && ++step_count_ <= kMaxStepCount; }

  void add_blob(Ordinal blob) {
    if (is_full_ || !reader_.is_present(blob) || !seen_.insert(blob).second) {
      return;
    }
    const storage::ObjectInfo info = reader_.get_info(blob);
    if (is_art(info)) {
      return;
    }
    is_full_ =
        byte_count_ + get_prediction_cost(info) > byte_limit_ || blobs_.size() == count_limit_;
    if (!is_full_) {
      byte_count_ += get_prediction_cost(info);
      blobs_.push_back(blob);
    }
  }

  std::optional<BlobOrigin> find_origin(Ordinal blob) const {
    const auto entry = origins_.find(blob);
    return entry == origins_.end() ? std::nullopt : std::optional(entry->second);
  }

  void add_versions(const BlobOrigin& origin) {
    for (const Ordinal blob : list_other_versions(graph_, origin, 2 * kMaxPredictedBlobCount)) {
      add_blob(blob);
    }
  }

  // A log shows a commit's new blobs and those that they replace. So the commit being shown is the
  // newest that adds a missed blob or, if that is later, the oldest that replaces one.
  CommitPosition find_shown_commit() const {
    CommitPosition adding = 0;
    std::vector<BlobOrigin> origins;
    for (const Ordinal blob : request_.missed_blobs) {
      if (const std::optional<BlobOrigin> origin = find_origin(blob)) {
        adding = std::max(adding, origin->commit);
        origins.push_back(*origin);
      }
    }
    return std::max(adding, find_replacing_commit(graph_, origins).value_or(0));
  }

  // The commits near `shown` that are not newer and are no merges, in the order of a log.
  std::vector<CommitPosition> list_logged_commits(CommitPosition shown) const {
    const auto get_order = [&](CommitPosition position) {
      return std::pair(graph_.get_record(position).commit_time, position);
    };
    std::vector<CommitPosition> commits;
    const CommitPosition end = std::min(graph_.get_count(), shown + kCommitWindowRadius);
    for (auto position = shown - std::min(shown, kCommitWindowRadius); position < end; ++position) {
      const CommitRecord& record = graph_.get_record(position);
      if (record.commit_time <= get_order(shown).first && record.parents.size() == 1) {
        commits.push_back(position);
      }
    }
    std::ranges::sort(commits, std::greater(), get_order);
    return commits;
  }

  // Change lists lack the replaced and the deleted blobs, so this compares the trees.
  void add_earlier_changes(CommitPosition shown) {
    for (const CommitPosition position : list_logged_commits(shown)) {
      const CommitRecord& record = graph_.get_record(position);
      const Ordinal old_tree = graph_.get_record(record.parents.front()).tree;
      if (!take_step()) {
        return;
      }
      if (record.has_changes && reader_.is_present(record.commit)) {
        git::diff_trees(trees_, reader_.get_id(old_tree), reader_.get_id(record.tree),
                        std::bind_front(&Prediction::add_changed_blobs, this));
      }
    }
  }

  bool add_changed_blobs(const git::TreeChange& change) {
    if (!take_step()) {
      return false;
    }
    for (const git::TreeEntry* entry : {change.new_entry, change.old_entry}) {
      if (entry != nullptr && entry->is_blob()) {
        add_blob(reader_.get_ordinal(entry->id));
      }
    }
    return true;
  }

  std::optional<Ordinal> find_blob(Ordinal root_tree, PathId path) const {
    if (!reader_.is_present(root_tree)) {
      return std::nullopt;
    }
    const std::optional<git::PathEntry> entry =
        git::find_path(trees_, reader_.get_id(root_tree), paths_.get_text(path));
    const std::optional<Ordinal> object = entry ? reader_.find(entry->id) : std::nullopt;
    return object && reader_.get_type(*object) == git::ObjectType::blob ? object : std::nullopt;
  }

  // Returns the tree of a commit that has both missed blobs, as new as possible.
  std::optional<Ordinal> find_root_tree(const BlobOrigin& origin,
                                        const BlobOrigin& previous) const {
    const CommitPosition begin = std::max(origin.commit, previous.commit);
    const CommitPosition end =
        std::min(find_replacing_commit(graph_, {&origin, 1}).value_or(graph_.get_count()),
                 find_replacing_commit(graph_, {&previous, 1}).value_or(graph_.get_count()));
    for (CommitPosition index = 0; index <= kMaxCandidateCommits; ++index) {
      const bool is_last = index == kMaxCandidateCommits || begin + index + 1 >= end;
      const Ordinal tree = graph_.get_record(is_last ? begin : end - 1 - index).tree;
      if (find_blob(tree, origin.path) == request_.missed_blobs.front() &&
          find_blob(tree, previous.path) == request_.previous_blob) {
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
  void add_rest_of_directory(const BlobOrigin& origin, const BlobOrigin& previous) {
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
    // The walk ends before it reaches the entries below these.
    if (stack.size() > 2 * kMaxStepCount) {
      stack.erase(stack.begin(), stack.end() - kMaxStepCount);
    }
  }

  const storage::ObjectReader& reader_;
  const storage::StoredObjects trees_;
  const CommitGraph& graph_;
  const PathTable& paths_;
  const PredictionRequest& request_;

  BlobOrigins origins_;  // Of the blobs in `request_`.
  absl::flat_hash_set<Ordinal> seen_;
  std::vector<Ordinal> blobs_;
  uint64_t byte_count_ = 0;  // The cost of `blobs_`.

  // Of the current source.
  uint64_t byte_limit_ = 0;
  size_t count_limit_ = 0;
  size_t step_count_ = 0;
  bool is_full_ = false;
};

}  // namespace

uint64_t get_prediction_cost(const storage::ObjectInfo& info) {
  return std::max(info.stored_size, info.size / kMinCostDivisor);
}

std::vector<Ordinal> predict_blobs(const storage::ObjectReader& reader, HistoryIndex& history,
                                   const PredictionRequest& request) {
  if (request.missed_blobs.empty() || request.budget_bytes == 0) {
    return {};
  }
  return Prediction(reader, history, request).run();
}

}  // namespace weir::graph
