// Remembers when each file of a backup was last known to be intact, so that a run need not read
// all.
//
// The record is checked-files.json. It is only a cache: without it, a run reads every file.

#pragma once

#include <map>
#include <span>
#include <vector>

#include "platform/file.h"

namespace weir::cli {

// A run is named by the number of the snapshot that it adds. Not thread-safe.
class BackupChecks {
 public:
  // Each file is read again within about this many runs.
  static constexpr uint64_t kRotationRunCount = 30;

  explicit BackupChecks(const Path& backup_directory);

  // Returns those of `names` that run `run` must read: the unknown and changed files, those last
  // checked before `min_run`, and then the longest unchecked ones, up to their share of the bytes.
  // It forgets every file that it returns, or that is not among `names`.
  std::vector<std::string> select_files(std::span<const std::string> names, uint64_t run,
                                        uint64_t min_run);

  // The file has just been read or copied whole.
  void record_intact_file(const std::string& name, uint64_t run);
  void forget_file(const std::string& name) { checks_by_name_.erase(name); }

  // Throws io_failure.
  void save() const;

 private:
  // The run, and describe_version() at that time.
  using Check = std::pair<uint64_t, std::string>;

  std::string describe_version(const std::string& name) const;

  const Path path_;
  const Path files_directory_;
  std::map<std::string, Check> checks_by_name_;
};

}  // namespace weir::cli
