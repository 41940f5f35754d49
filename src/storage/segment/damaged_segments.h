#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "platform/file.h"
#include "storage/segment/segment_id.h"

namespace weir::storage {

// The segments whose local files have damage that could not be repaired in place. Thread-safe.
class DamagedSegments {
 public:
  // `directory` holds the segment files, and the marker files.
  explicit DamagedSegments(Path directory) : directory_(std::move(directory)) {}

  // Both create a marker file, so that the segment counts as damaged after a restart. If that
  // fails, the first logs it and the second throws io_failure.
  void add(const SegmentId& id);
  void add_durably(const SegmentId& id);
  // Adds the segment of `path` if that is a marker file.
  void load_marker(const Path& path);
  void remove(const SegmentId& id);

  bool contains(const SegmentId& id) const;
  std::vector<SegmentId> list_ids() const;

 private:
  // Returns whether `id` is new.
  bool insert_id(const SegmentId& id);
  Path get_marker_path(const SegmentId& id) const;

  const Path directory_;
  mutable std::mutex mutex_;
  std::set<SegmentId> ids_;
};

}  // namespace weir::storage
