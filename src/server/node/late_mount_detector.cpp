#include "server/node/late_mount_detector.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <utility>

#include "util/text.h"

namespace weir::server {
namespace {

// Whether the path of `file` now names a file of another mount. Files that are copied over the
// directory do not count, since nothing shows when the copy is complete.
bool is_covered_by_mount(const File& file) {
  struct statx open_status{};
  struct statx path_status{};
  return ::statx(file.get_descriptor(), "", AT_EMPTY_PATH, STATX_MNT_ID, &open_status) == 0 &&
         ::statx(AT_FDCWD, file.get_path().c_str(), 0, STATX_MNT_ID, &path_status) == 0 &&
         open_status.stx_mnt_id != path_status.stx_mnt_id;
}

}  // namespace

bool LateMountDetector::detect_mount() {
  // The node may have applied entries of the volume's log since the mount.
  const bool was_state_empty = std::exchange(was_state_empty_, node_.has_empty_state());
  const File& lock = node_.get_directory_lock();
  if (!was_state_empty || !is_covered_by_mount(lock)) {
    return false;
  }
  spdlog::warn("data directory {} has been mounted; loading it",
               quote_text(lock.get_path().parent_path().string()));
  return true;
}

}  // namespace weir::server
