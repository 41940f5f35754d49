#include "client/workspace/checkout/content_arena.h"

#include <algorithm>

namespace weir::client {
namespace {

// Committing this many pages with one call costs about half as much as a fault for each.
constexpr uint64_t kCommitStepBytes = 256 * kKibibyte;

uint64_t round_up_to_step(uint64_t offset) {
  return (offset + kCommitStepBytes - 1) / kCommitStepBytes * kCommitStepBytes;
}

}  // namespace

std::optional<ByteView> ContentArena::try_copy(ByteView content) {
  const MutableByteView memory = memory_.get_data();
  const uint64_t offset = used_bytes_.fetch_add(content.size());
  if (offset + content.size() > memory.size()) {
    return std::nullopt;
  }
  // The copy that enters a step commits it. If the kernel refuses, page faults do the same.
  const uint64_t begin = round_up_to_step(offset);
  const uint64_t end = std::min<uint64_t>(round_up_to_step(offset + content.size()), memory.size());
  if (begin < end) {
    memory_.prefault_pages(begin, end - begin);
  }
  content.copy(memory.data() + offset, content.size());
  return ByteView(memory.data() + offset, content.size());
}

}  // namespace weir::client
