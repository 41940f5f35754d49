// How much of one file is in another, by the measure with which Git detects renames.

#pragma once

#include <absl/container/flat_hash_map.h>

#include "util/bytes.h"

namespace weir::git {

// As Git decides.
bool is_binary_content(ByteView content);

// The bytes of a file, grouped by its distinct fragments: lines, or 64 bytes of a longer line.
class ContentSignature {
 public:
  explicit ContentSignature(ByteView content);

  // The bytes in common fragments, as a share of the larger file: 0 to 1.
  double compute_similarity(const ContentSignature& other) const;

 private:
  uint64_t size_;
  absl::flat_hash_map<uint32_t, uint64_t> byte_counts_;  // By the hash of a fragment.
};

}  // namespace weir::git
