#include "client/workspace/checkout/content_arena.h"

#include <sys/mman.h>

namespace weir::client {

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
  content.copy(memory_.data() + offset, content.size());
  return ByteView(memory_.data() + offset, content.size());
}

}  // namespace weir::client
