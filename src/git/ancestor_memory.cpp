#include "git/ancestor_memory.h"

#include "util/error.h"

namespace weir::git {

void AncestorMemory::enter_directory(size_t depth, uint64_t byte_count) {
  total_bytes_.resize(depth);
  const uint64_t ancestor_bytes = total_bytes_.empty() ? 0 : total_bytes_.back();
  if (ancestor_bytes > kMaxAncestorMemoryBytes) {
    throw Error(ErrorCode::limit_exceeded,
                "the entries of {} nested directories need more than the limit of {} MiB of memory",
                depth, kMaxAncestorMemoryBytes / kMebibyte);
  }
  total_bytes_.push_back(ancestor_bytes + byte_count);
}

}  // namespace weir::git
