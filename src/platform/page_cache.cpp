#include "platform/page_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <memory>

#include "util/error.h"

namespace weir {
namespace {

// A device with larger sectors refuses the calls.
constexpr size_t kPageBytes = 4 * kKibibyte;
constexpr size_t kMaxWriteBytes = kMebibyte;

// Returns `size` bytes of `buffer` that start at a page boundary.
MutableByteView reserve_aligned(Bytes& buffer, size_t size) {
  buffer.resize(std::max(buffer.size(), size + kPageBytes));
  void* data = buffer.data();
  size_t space = buffer.size();
  return {static_cast<char*>(std::align(kPageBytes, size, data, space)), size};
}

bool try_run_directly(const File& file, absl::FunctionRef<void()> transfer) {
  if (!try_set_direct_io(file, true)) {
    return false;
  }
  const absl::Cleanup restore = [&] { try_set_direct_io(file, false); };
  try {
    transfer();
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

std::optional<ByteView> try_read_directly(const File& file, size_t size, Bytes& buffer) {
  const MutableByteView content = reserve_aligned(buffer, size);
  const MutableByteView pages = content.first(size / kPageBytes * kPageBytes);
  if (!try_run_directly(file, [&] { file.read_at(0, pages); })) {
    return std::nullopt;
  }
  const size_t rest_size = file.read_available_at(pages.size(), content.subspan(pages.size()));
  return ByteView(content.data(), pages.size() + rest_size);
}

ByteView write_pages_directly(const File& file, uint64_t offset, ByteView data, Bytes& buffer) {
  try_run_directly(file, [&] {
    while (data.size() >= kPageBytes) {
      const size_t size = std::min(kMaxWriteBytes, data.size() / kPageBytes * kPageBytes);
      const MutableByteView pages = reserve_aligned(buffer, size);
      data.copy(pages.data(), size);
      file.write_at(offset, {pages.data(), size});
      offset += size;
      data.remove_prefix(size);
    }
  });
  return data;
}

}  // namespace weir
