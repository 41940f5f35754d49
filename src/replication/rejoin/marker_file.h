#pragma once

#include "platform/file.h"
#include "replication/rejoin/rejoin_controller.h"

namespace weir::replication {

// Where a voter keeps its ContinuityMarker. A lost marker only makes the next start slower, so it
// is never synced. Not thread-safe.
class MarkerFile {
 public:
  // An empty `runtime_directory` selects /dev/shm/weir-UID. Throws io_failure unless the directory
  // can be created and belongs to this user.
  MarkerFile(const Path& runtime_directory, const Path& data_directory);

  // Returns nullopt if the file is absent or damaged. Throws io_failure if it cannot be read.
  std::optional<ContinuityMarker> read() const;

  // The recovery number of the log that the stored marker describes. Returns nullopt if there is
  // no marker or the number is unknown, as for a marker of 0.4.0. Throws as read() does.
  std::optional<uint64_t> read_recovery_number() const;

  // If the write fails the file is removed: an old marker would validate an outdated disk.
  void write(const ContinuityMarker& marker, uint64_t recovery_number);

  void remove();

 private:
  // Stored in a second file, because earlier releases reject a marker with another field.
  struct HistoryRecord {
    Bytes file_identity;  // Equal to the marker's, unless the record is outdated.
    uint64_t recovery_number = 0;

    bool operator==(const HistoryRecord&) const = default;
    static auto get_fields(auto& self) {
      return std::tie(self.file_identity, self.recovery_number);
    }
  };

  Path path_;
  Path history_path_;
  std::optional<ContinuityMarker> written_marker_;
  std::optional<HistoryRecord> written_history_;
};

}  // namespace weir::replication
