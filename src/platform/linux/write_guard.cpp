#include "platform/write_guard.h"

#include "platform/linux/lease.h"

namespace weir {

WriteGuard::WriteGuard(const Directory& directory, const char* name, const FileStatus& status,
                       LeaseSupport support, const WriterSnapshot& writers) {
  if (!status.is_regular_file()) {
    return;
  }
  std::optional<File> file =
      support == LeaseSupport::none ? std::nullopt : directory.try_open_for_reading(name);
  if (file && try_lease_file(*file, F_RDLCK)) {
    leased_file_ = std::move(file);
  } else {
    had_writer_ = file && errno == EAGAIN;
  }
  if (!had_writer_ && !(leased_file_ && support == LeaseSupport::full)) {
    had_writer_ = writers.has_writer(name, status);
  }
}

bool WriteGuard::has_writer() const {
  // F_GETLEASE returns F_UNLCK from the moment that a writer waits.
  return had_writer_ ||
         (leased_file_ && ::fcntl(leased_file_->get_descriptor(), F_GETLEASE) != F_RDLCK);
}

}  // namespace weir
