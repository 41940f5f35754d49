#include "client/workspace/checkout/content_arena.h"

#include <sys/mman.h>

#include <algorithm>

namespace weir::client {
namespace {

// Committing this many pages with one call costs about half as much as a fault for each.
constexpr uint64_t kCommitStepBytes = 256 * kKibibyte;

uint64_t round_up_to_step(uint64_t offset) {
  return (offset + kCommitStepBytes - 1) / kCommitStepBytes * kCommitStepBytes;
}

}  // namespace

ContentArena::ContentArena(uint64_t capacity_bytes) {
  void* address = ::mmap(nullptr, capacity_bytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address != MAP_FAILED) {
    memory_ = {static_cast<char*>(address), capacity_bytes};
  }
}

ContentArena::~ContentArena() {
  if (!memory_.empty()) {
    ::munmap(memory_.data(), memory_.size());
  }
}

std::optional<ByteView> ContentArena::try_copy(ByteView content) {
  const uint64_t offset = used_bytes_.fetch_add(content.size());
  if (offset + content.size() > memory_.size()) {
    return std::nullopt;
  }
  // The copy that enters a step commits it. If the kernel refuses, page faults do the same.
  const uint64_t begin = round_up_to_step(offset);
  const uint64_t end =
      std::min<uint64_t>(round_up_to_step(offset + content.size()), memory_.size());
  if (begin < end) {
    ::madvise(memory_.data() + begin, end - begin, MADV_POPULATE_WRITE);
  }
  content.copy(memory_.data() + offset, content.size());
  return ByteView(memory_.data() + offset, content.size());
}

}  // namespace weir::client
