#pragma once

#include <vector>

#include "git/patterns.h"
#include "graph/index/path_table.h"
#include "storage/object_reader.h"

namespace weir::graph {

inline constexpr uint64_t kMaxSparsePatternBytes = 16 * kMebibyte;

// The patterns of one `sparse:oid` filter, with one remembered result for each path of the history.
// A path is matched when a request first meets it, so a new profile costs no more than its request.
// Thread-safe. The PathTable must outlive it.
class SparseMatcher {
 public:
  SparseMatcher(git::PatternList patterns, uint64_t pattern_bytes, const PathTable& paths);

  // Throws invalid_input if `blob` is not a blob, and limit_exceeded past kMaxSparsePatternBytes.
  static std::shared_ptr<const SparseMatcher> read(const storage::ObjectReader& reader,
                                                   storage::Ordinal blob, const PathTable& paths);

  bool is_selected(PathId path) const {
    const Result result =
        path < results_.size() ? results_[path].load(std::memory_order_relaxed) : Result::unknown;
    return result == Result::unknown ? match_path(path) : result == Result::selected;
  }

  const git::PatternList& get_patterns() const { return patterns_; }

  // False once the PathTable has outgrown the matcher, which is then still correct but slower.
  bool can_remember_all_paths() const { return paths_.get_count() <= results_.size(); }
  std::shared_ptr<const SparseMatcher> make_larger_copy() const;
  uint64_t get_memory_bytes() const;

 private:
  enum class Result : uint8_t { unknown, selected, omitted };

  bool match_path(PathId path) const;

  const git::PatternList patterns_;
  const uint64_t pattern_bytes_;
  const PathTable& paths_;
  mutable std::vector<std::atomic<Result>> results_;  // By PathId. Its size never changes.
};

}  // namespace weir::graph
