#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "git/object_id.h"
#include "platform/file.h"

namespace weir::client {

// The paths that were read in a mount during the last weeks. It is a hint: damage or loss costs
// only time. Thread-safe.
class ReadHistory {
 public:
  // A workspace with no history at `own_path` starts from that at `shared_path`, which all of the
  // user's workspaces of one repository write.
  ReadHistory(Path own_path, Path shared_path);

  // Call it at each sync.
  void start_job();
  // Returns whether `path` has been read before. It ignores an empty one.
  bool record_read(const std::string& path, const git::ObjectId& blob_id);
  // The version of `path` that was last read, or zero.
  git::ObjectId find_read_blob(const std::string& path) const;

  // The latest job's paths come first, each job's in the order of their first reads.
  std::vector<std::string> list_paths() const;
  // Only those that were read since start_job().
  std::vector<std::string> list_job_paths() const;
  // Does nothing unless the history has changed.
  void save();

 private:
  struct Read {
    uint64_t job_number = 0;  // Of the last job that has read it.
    uint64_t sequence_number = 0;
    int64_t day = 0;  // Of the last read, since 1970.
    git::ObjectId blob_id;
  };

  void load(ByteView content);
  std::vector<std::pair<std::string, Read>> list_reads(bool is_job_only) const;

  const Path own_path_;
  const Path shared_path_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string, Read> reads_;
  uint64_t job_number_ = 1;
  size_t job_read_count_ = 0;
  uint64_t next_sequence_number_ = 0;
  bool has_changed_ = false;
};

}  // namespace weir::client
