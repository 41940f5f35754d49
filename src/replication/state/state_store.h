#pragma once

#include <map>
#include <mutex>

#include "platform/file_status.h"
#include "replication/state/state.h"

namespace rocksdb {
class DB;
}

namespace weir::replication {

// Keeps a State in RocksDB, so that a restart need not replay the log. The content can be rebuilt
// from the log and from peers, so a damaged database is discarded.
//
// RocksDB deletes the table files that it does not know. So the database is closed from load() to
// the first save(), in which time an operator may restore files under a voter that only waits.
// Only has_foreign_files() is thread-safe.
class StateStore {
 public:
  explicit StateStore(Path directory);
  ~StateStore();

  // Returns the state of some earlier save(), or an empty state. Throws io_failure, and
  // invalid_input for another format version.
  State load();

  // Writes the difference from the stored state, atomically and durably. After an io_failure, such
  // as a full disk, it may be called again. Throws conflict if has_foreign_files().
  void save(const State& state);

  // Whether another program has written to the directory between load() and the first save().
  bool has_foreign_files() const;

 private:
  using FileTimes = std::map<Path, FileTime>;

  FileTimes list_file_times() const;
  void open_or_discard();
  void open_and_read();

  const Path directory_;
  std::optional<File> directory_file_;     // `database_` reaches its files through this descriptor.
  std::unique_ptr<rocksdb::DB> database_;  // Null until opened and after a failure.
  OrderedMap stored_map_;                  // The content of `database_`.
  uint64_t stored_checksum_ = 0;           // XOR of the checksums of the pairs in `stored_map_`.
  mutable std::mutex mutex_;
  std::optional<FileTimes> closed_files_;  // Set from load() to the first save(). Needs `mutex_`.
};

}  // namespace weir::replication
