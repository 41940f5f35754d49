#pragma once

#include "platform/file.h"
#include "replication/state/state.h"

namespace rocksdb {
class DB;
}

namespace weir::replication {

// Keeps a State in RocksDB, so that a restart need not replay the log. The content can be rebuilt
// from the log and from peers, so a damaged database is discarded. Not thread-safe.
class StateStore {
 public:
  explicit StateStore(Path directory);
  ~StateStore();

  // Returns the state of some earlier save(), or an empty state. Throws io_failure, and
  // invalid_input for another format version.
  State load();

  // Writes the difference from the stored state, atomically and durably. After an io_failure, such
  // as a full disk, it may be called again.
  void save(const State& state);

 private:
  void open_and_read();

  const Path directory_;
  std::optional<File> directory_file_;     // `database_` reaches its files through this descriptor.
  std::unique_ptr<rocksdb::DB> database_;  // Null until opened and after a failure.
  OrderedMap stored_map_;                  // The content of `database_`.
  uint64_t stored_checksum_ = 0;           // XOR of the checksums of the pairs in `stored_map_`.
};

}  // namespace weir::replication
