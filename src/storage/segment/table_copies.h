// Second copies of entry tables, for a node that has no peer to repair them from. A damaged entry
// loses one object, but a repository does not load without all of its tables.
//
// The copy of a table is the file ID.table, with the segment's bytes from the table on. It is not
// synced, and is verified before each use.

#pragma once

#include "storage/segment/entry_table.h"
#include "storage/segment/remote_range_reader.h"

namespace weir::storage {

// The caller serialises the calls for one id. Failures throw io_failure.
class TableCopies {
 public:
  explicit TableCopies(Path directory) : directory_(std::move(directory)) {}

  bool contains(const SegmentId& id) const;
  // Writes the copy, unless an intact one exists.
  void save_copy(const EntryTable& table) const;
  void remove_copy(const SegmentId& id) const;

  // Writes the copy over the end of the file `path`, which holds `part`, and syncs it. Returns
  // false if there is no intact copy.
  bool try_restore_table(const SegmentId& id, const Path& path, SegmentPart part) const;

  // Returns a reader that reads from the copies what `peers` fails to supply. Thread-safe.
  std::shared_ptr<RemoteRangeReader> wrap_reader(std::shared_ptr<RemoteRangeReader> peers) const;

 private:
  class FallbackReader;

  Path get_path(const SegmentId& id) const { return directory_ / (id.to_hex() + ".table"); }
  // Returns nullopt unless the copy exists and is intact.
  std::optional<EntryTable> find_table(const SegmentId& id) const;

  Path directory_;
};

}  // namespace weir::storage
