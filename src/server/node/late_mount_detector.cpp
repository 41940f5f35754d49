#include "server/node/late_mount_detector.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <utility>

#include "util/text.h"

namespace weir::server {
namespace {

// Whether the path of `file` now names another file.
bool is_replaced(const File& file) {
  struct stat open_status{};
  struct stat path_status{};
  return ::fstat(file.get_descriptor(), &open_status) == 0 &&
         ::stat(file.get_path().c_str(), &path_status) == 0 &&
         (open_status.st_dev != path_status.st_dev || open_status.st_ino != path_status.st_ino);
}

}  // namespace

bool LateMountDetector::detect_mount() {
  // The node may have applied entries of the volume's log since the mount.
  const bool was_state_empty = std::exchange(was_state_empty_, node_.has_empty_state());
  const File& lock = node_.get_directory_lock();
  if (!was_state_empty || !is_replaced(lock)) {
    return false;
  }
  spdlog::warn("data directory {} has been mounted or replaced; loading it",
               quote_text(lock.get_path().parent_path().string()));
  return true;
}

}  // namespace weir::server
