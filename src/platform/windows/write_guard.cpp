#include "platform/write_guard.h"

#include "platform/windows/entry.h"
#include "util/retry.h"

namespace weir {
namespace {

// For an indexer that reads the file briefly. An editor may hold thousands, so it is short.
constexpr Milliseconds kInUseTimeout{20};

}  // namespace

// The right DELETE conflicts with a reader that forbids a removal, and the right to write with a
// running program. So each file that could not be replaced is reported too.
WriteGuard::WriteGuard(const Directory& directory, const char* name, const FileStatus& status,
                       LeaseSupport /*support*/, const WriterSnapshot& /*writers*/) {
  if (!status.is_regular_file()) {
    return;
  }
  const auto try_open = [&](DWORD access) {
    FileDescriptor file =
        try_open_child(to_handle(directory.get_descriptor()), name, access, EntryDisposition::open,
                       FILE_ATTRIBUTE_NORMAL, FILE_SHARE_READ | FILE_SHARE_DELETE);
    had_writer_ = !file.is_open() && ::GetLastError() == ERROR_SHARING_VIOLATION;
    if (file.is_open()) {
      leased_file_.emplace(std::move(file), name);
    }
    return leased_file_ || had_writer_;
  };
  const auto try_guard = [&] {
    if (status.is_read_only() || !try_open(DELETE | FILE_WRITE_DATA)) {
      try_open(DELETE);
    }
    return !had_writer_;
  };
  poll_until(try_guard, kInUseTimeout, kInUseTimeout / 4);
}

bool WriteGuard::has_writer() const {
  return had_writer_;
}

}  // namespace weir
