#include "storage/segment/damaged_segments.h"

#include <spdlog/spdlog.h>

#include "util/error.h"

namespace weir::storage {

void DamagedSegments::add(const SegmentId& id) {
  try {
    if (insert_id(id)) {
      add_durably(id);
    }
  } catch (const Error& error) {
    spdlog::warn("the damage of segment {} is not recorded on the disk: {}", id, error.what());
  }
}

void DamagedSegments::add_durably(const SegmentId& id) {
  insert_id(id);
  File::open(get_marker_path(id), OpenMode::write_or_create).sync();
  sync_directory(directory_);
}

void DamagedSegments::load_marker(const Path& path) {
  const std::optional<SegmentId> id = SegmentId::try_parse_hex(path.stem().string());
  if (id && path == get_marker_path(*id)) {
    insert_id(*id);
  }
}

void DamagedSegments::remove(const SegmentId& id) {
  if (std::unique_lock lock(mutex_); ids_.erase(id) > 0) {
    lock.unlock();
    std::error_code ignored;
    std::filesystem::remove(get_marker_path(id), ignored);
  }
}

bool DamagedSegments::contains(const SegmentId& id) const {
  const std::scoped_lock lock(mutex_);
  return ids_.contains(id);
}

std::vector<SegmentId> DamagedSegments::list_ids() const {
  const std::scoped_lock lock(mutex_);
  return {ids_.begin(), ids_.end()};
}

bool DamagedSegments::insert_id(const SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  return ids_.insert(id).second;
}

Path DamagedSegments::get_marker_path(const SegmentId& id) const {
  return directory_ / (id.to_hex() + ".damaged");
}

}  // namespace weir::storage
