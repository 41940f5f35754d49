#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "bench/engine/measure/samples.h"
#include "bench/engine/target/source_repository.h"
#include "wire/history.h"

namespace weir::bench {

// Keeps each distinct history slice and piece of trees of a storm, to be verified afterwards.
// Building the trees of one sync takes many times the server's CPU time, so the agents' cores would
// bind the storm.
class SliceLog {
 public:
  // Both are thread-safe.
  void add_slice(const wire::HistorySlice& slice, ByteView body);
  void add_tree_edits(Bytes edits);

  // Builds and hashes every object. A slice with an object that `source` lacks is a failure.
  void verify_slices(const SourceRepository& source, FailureLog& failures) const;

 private:
  std::mutex mutex_;
  // Each covers a slice's body and its object count.
  absl::flat_hash_set<uint64_t> checksums_;
  std::vector<std::pair<wire::HistorySlice, Bytes>> slices_;
  std::vector<Bytes> tree_edits_;
};

}  // namespace weir::bench
