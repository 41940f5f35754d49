// For code that only Linux builds.

#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "platform/file_status.h"
#include "util/error.h"
#include "util/text.h"

namespace weir {

// Runs a system call until it is not interrupted. If it fails, throws io_failure with the message
// "cannot `action` `path`: CAUSE".
template <typename SystemCall>
auto call_checked(std::string_view action, const Path& path, SystemCall system_call) {
  const auto result = TEMP_FAILURE_RETRY(system_call());
  if (result < 0) {
    throw_system_error(action, quote_text(path.string()));
  }
  return result;
}

// As File::open(), with the `flags` of open(2). O_CLOEXEC is implied.
File open_with_flags(const Path& path, int flags, Permissions permissions = kDefaultPermissions);

int get_open_flags(OpenMode mode);

FileStatus to_file_status(const struct stat& status);

// A path in /proc that leads to what `descriptor` has open.
inline Path get_descriptor_path(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

}  // namespace weir
