#include "client/workspace/files/write_guard.h"

#include <fcntl.h>

namespace weir::client {

WriteGuard::WriteGuard(const Directory& directory, const char* name, const struct stat& status,
                       LeaseSupport support) {
  if (support == LeaseSupport::none || !S_ISREG(status.st_mode)) {
    return;
  }
  std::optional<File> file = directory.try_open_for_reading(name);
  if (file && try_lease_file(*file, F_RDLCK)) {
    leased_file_ = std::move(file);
  } else {
    had_writer_ = file && errno == EAGAIN;
  }
}

bool WriteGuard::has_writer() const {
  // F_GETLEASE returns F_UNLCK from the moment that a writer waits.
  return leased_file_ ? ::fcntl(leased_file_->get_descriptor(), F_GETLEASE) != F_RDLCK
                      : had_writer_;
}

}  // namespace weir::client
