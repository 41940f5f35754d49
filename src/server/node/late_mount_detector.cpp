#include "server/node/late_mount_detector.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "util/text.h"

namespace weir::server {
namespace {

// Whether the path of `lock` now leads to another volume, or to a directory that has been moved
// there whole. A copy has newer files, and does not count, since nothing shows when it is complete.
bool is_in_other_directory(const File& lock, FileTime start_time) {
  const FileId open_id = get_file_status(lock).id;
  const std::optional<FileStatus> status = try_get_file_status(lock.get_path());
  return status && status->id != open_id &&
         (status->id.device != open_id.device || status->change_time < start_time);
}

}  // namespace

bool LateMountDetector::detect_mount() {
  // The node may have applied entries of the volume's log since the mount.
  const bool was_state_empty = std::exchange(was_state_empty_, node_.has_empty_state());
  const File& lock = node_.get_directory_lock();
  if (!was_state_empty || !is_in_other_directory(lock, start_time_)) {
    return false;
  }
  spdlog::warn("data directory {} has been mounted or replaced; loading it",
               quote_text(lock.get_path().parent_path().string()));
  return true;
}

}  // namespace weir::server
