#include "client/location/pinned_directory.h"

#include <fcntl.h>

namespace weir::client {

// getpid(2) gives another number than /proc/self if /proc is that of an outer PID namespace.
PinnedDirectory::PinnedDirectory(const Path& path)
    : descriptor_(File::open(path, O_PATH | O_DIRECTORY)),
      path_("/proc" / std::filesystem::read_symlink("/proc/self") / "fd" /
            std::to_string(descriptor_.get_descriptor())) {}

}  // namespace weir::client
