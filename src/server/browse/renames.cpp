#include "server/browse/renames.h"

#include <absl/container/flat_hash_set.h>

#include "git/similarity.h"
#include "git/tree_diff.h"
#include "util/cancellation_check.h"
#include "util/path_text.h"

namespace weir::server {
namespace {

using graph::PathSource;

// Git rounds a similarity down to this scale, which decides ties.
constexpr int kMaxScore = 60'000;
constexpr int kMinScore = kMaxScore / 2;
// A removed file with the same name and this score is taken without a look at the others.
constexpr int kMinSameNameScore = kMaxScore * 3 / 4;
// A removed file among this many best matches has priority over a better source of a copy.
constexpr size_t kRankedMatchCount = 4;
constexpr uint64_t kMaxComparedFileBytes = 4 * kMebibyte;
constexpr size_t kMaxComparedFileCount = 10'000;
// For the removed files with the same name, and again for the other removed ones.
constexpr uint64_t kMaxRemovedBytes = 64 * kMebibyte;
// Most logs end with an addition that has no source, so each of them pays up to these two.
constexpr uint64_t kMaxKeptBytes = 8 * kMebibyte;
constexpr size_t kMaxVisitedEntryCount = 20'000;

bool is_regular_file(uint32_t mode) {
  return mode == git::kModeFile || mode == git::kModeExecutable;
}

struct SourceMatch {
  PathSource source;
  bool has_same_name = false;
  int score = 0;

  bool is_better_than(const SourceMatch& other) const {
    return std::pair(score, has_same_name) > std::pair(other.score, other.has_same_name);
  }
};

// Returns the best few of `matches` that are similar enough, best first. As in Git, each match in
// the order of the paths takes the slot of the worst so far, and the slots order equal matches.
std::vector<SourceMatch> rank_matches(std::vector<SourceMatch> matches) {
  std::ranges::sort(matches, {}, [](const SourceMatch& match) -> const std::string& {
    return match.source.path;
  });
  std::vector<SourceMatch> slots(kRankedMatchCount);
  for (SourceMatch& match : matches) {
    SourceMatch& worst = *std::ranges::max_element(slots, &SourceMatch::is_better_than);
    if (match.is_better_than(worst)) {
      worst = std::move(match);
    }
  }
  std::erase_if(slots, [](const SourceMatch& match) { return match.score < kMinScore; });
  std::ranges::stable_sort(slots, &SourceMatch::is_better_than);
  return slots;
}

// Files that may be the source.
class CandidateList {
 public:
  explicit CandidateList(uint64_t max_byte_count) : max_byte_count_(max_byte_count) {}

  void add_file(SourceMatch match, const git::ObjectId& id, uint64_t size) {
    if (ids_.size() < kMaxComparedFileCount && byte_count_ + size <= max_byte_count_) {
      byte_count_ += size + match.source.path.size();
      files_.push_back(std::move(match));
      ids_.push_back(id);
    }
  }

  bool is_empty() const { return ids_.empty(); }

  // Adds each file to `matches`, with its similarity to `target`.
  void compare_files(const RevisionReader& revision, const git::ContentSignature& target,
                     std::vector<SourceMatch>& matches) const {
    revision.prefetch_blobs(ids_);
    for (size_t index = 0; index < ids_.size(); ++index) {
      CancellationCheck::throw_if_cancelled();
      const double similarity = target.compute_similarity(
          git::ContentSignature(revision.get_objects().read(ids_[index], git::ObjectType::blob)));
      matches.push_back(files_[index]);
      matches.back().score = static_cast<int>(similarity * kMaxScore);
    }
  }

 private:
  const uint64_t max_byte_count_;
  std::vector<SourceMatch> files_;
  std::vector<git::ObjectId> ids_;
  uint64_t byte_count_ = 0;
};

class SourceSearch {
 public:
  SourceSearch(const RevisionReader& revision, std::string_view path, const git::PathEntry& version,
               bool finds_copies)
      : revision_(revision),
        path_(path),
        version_(version),
        size_(is_regular_file(version.mode) ? revision.get_blob_info(version.id).size : 0),
        finds_copies_(finds_copies) {}

  std::optional<PathSource> find_source(const git::ObjectId& old_tree,
                                        const git::ObjectId& new_tree) {
    add_changed_files(old_tree, new_tree);
    if (finds_copies_) {
      add_nearest_files(old_tree);
    }
    return equal_file_ ? equal_file_->source : find_similar_file();
  }

 private:
  // Among equal files, a removal and the same name each count one point.
  bool has_perfect_match() const { return equal_file_ && equal_file_->score == 2; }

  void add_file(std::string_view path, const git::TreeEntry& entry, bool is_copy) {
    const bool are_files = is_regular_file(entry.mode) && is_regular_file(version_.mode);
    const bool has_same_name = entry.name == get_base_name(path_);
    if (entry.id == version_.id && (are_files || entry.mode == version_.mode)) {
      SourceMatch match{.source = {std::string(path), is_copy},
                        .score = (is_copy ? 0 : 1) + (has_same_name ? 1 : 0)};
      if (!equal_file_ || match.is_better_than(*equal_file_) ||
          (match.score == equal_file_->score && path < equal_file_->source.path)) {
        equal_file_ = std::move(match);
      }
    } else if (!equal_file_ && are_files && size_ > 0 && size_ <= kMaxComparedFileBytes) {
      // Files whose sizes differ by more than half cannot have half of their bytes in common.
      if (const uint64_t size = revision_.get_blob_info(entry.id).size;
          size <= 2 * size_ && size_ <= 2 * size) {
        CandidateList& removed_files = has_same_name ? removed_by_name_ : removed_others_;
        (is_copy ? kept_files_ : removed_files)
            .add_file({{std::string(path), is_copy}, has_same_name}, entry.id, size);
      }
    }
  }

  void add_changed_files(const git::ObjectId& old_tree, const git::ObjectId& new_tree) {
    git::diff_trees(revision_.get_objects(), old_tree, new_tree,
                    [&](const git::TreeChange& change) {
                      if (change.old_entry == nullptr || has_perfect_match()) {
                        return false;
                      }
                      if (change.is_tree()) {
                        CancellationCheck::throw_if_cancelled();
                        return true;
                      }
                      const bool is_copy = change.new_entry != nullptr;
                      if (!is_copy || finds_copies_) {
                        add_file(change.path, *change.old_entry, is_copy);
                      }
                      if (finds_copies_ && changed_paths_.size() < kMaxVisitedEntryCount) {
                        changed_paths_.emplace(change.path);
                      }
                      return false;
                    });
  }

  // Git looks at every file of `tree`. This starts in the directory of the path, and goes outwards.
  void add_nearest_files(const git::ObjectId& tree) {
    const git::ObjectSource& objects = revision_.get_objects();
    size_t visited_count = changed_paths_.size();
    std::string_view visited_path = path_;
    while (!visited_path.empty() && !has_perfect_match() && visited_count < kMaxVisitedEntryCount) {
      const std::string_view prefix = get_parent_prefix(visited_path);
      const auto visit_entry = [&](const git::TreeChange& change) {
        if (++visited_count > kMaxVisitedEntryCount) {
          return false;
        }
        const std::string path = std::string(prefix).append(change.path);
        if (!change.is_tree() && !changed_paths_.contains(path)) {
          add_file(path, *change.new_entry, /*is_copy=*/true);
        }
        return path != visited_path;
      };
      const auto directory = git::find_path(objects, tree, strip_trailing_slash(prefix));
      if (directory && directory->mode == git::kModeTree) {
        CancellationCheck::throw_if_cancelled();
        git::diff_trees(objects, git::ObjectId(objects.get_algorithm()), directory->id,
                        visit_entry);
      }
      visited_path = strip_trailing_slash(prefix);
    }
  }

  std::optional<PathSource> find_similar_file() const {
    if (removed_by_name_.is_empty() && removed_others_.is_empty() && kept_files_.is_empty()) {
      return std::nullopt;
    }
    const git::ContentSignature target(
        revision_.get_objects().read(version_.id, git::ObjectType::blob));
    std::vector<SourceMatch> matches;
    removed_by_name_.compare_files(revision_, target, matches);
    if (finds_copies_ || std::ranges::none_of(matches, [](const SourceMatch& match) {
          return match.score >= kMinSameNameScore;
        })) {
      removed_others_.compare_files(revision_, target, matches);
      kept_files_.compare_files(revision_, target, matches);
    }
    matches = rank_matches(std::move(matches));
    std::ranges::stable_partition(matches,
                                  [](const SourceMatch& match) { return !match.source.is_copy; });
    return matches.empty() ? std::nullopt : std::optional(matches.front().source);
  }

  const RevisionReader& revision_;
  const std::string_view path_;
  const git::PathEntry version_;
  const uint64_t size_;  // 0 unless it is a regular file.
  const bool finds_copies_;
  absl::flat_hash_set<std::string> changed_paths_;
  std::optional<SourceMatch> equal_file_;
  CandidateList removed_by_name_{kMaxRemovedBytes};
  CandidateList removed_others_{kMaxRemovedBytes};
  CandidateList kept_files_{kMaxKeptBytes};
};

}  // namespace

std::optional<PathSource> find_path_source(const RevisionReader& revision,
                                           graph::CommitPosition parent,
                                           graph::CommitPosition commit, std::string_view path,
                                           const git::PathEntry& version, bool finds_copies) {
  if (version.mode == git::kModeTree) {
    return std::nullopt;
  }
  const auto get_tree = [&](graph::CommitPosition position) {
    return revision.get_reader().get_id(
        revision.get_history().get_graph().get_record(position).tree);
  };
  return SourceSearch(revision, path, version, finds_copies)
      .find_source(get_tree(parent), get_tree(commit));
}

}  // namespace weir::server
