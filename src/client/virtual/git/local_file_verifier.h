#pragma once

#include "client/virtual/tree/node_table.h"
#include "client/workspace/attributes/attributes.h"
#include "client/workspace/index/stat_data.h"

namespace weir::client {

// The stat data and the blob with which each local file was found unmodified.
using VerifiedFiles = absl::flat_hash_map<NodeId, std::pair<StatData, git::ObjectId>>;

// Decides whether an index entry may have the stat data of a file that has been written in a mount.
// It sends no request to the mount or to the server. Not thread-safe.
class LocalFileVerifier {
 public:
  // The references must outlive it. It does not read a file again that `earlier_files` covers.
  LocalFileVerifier(const GitDirectory& directory, const Config& config,
                    const git::ObjectSource& objects, NodeTable& nodes,
                    const VerifiedFiles& earlier_files)
      : directory_(directory),
        config_(config),
        objects_(objects),
        nodes_(nodes),
        earlier_files_(earlier_files) {}

  // Whether the local file of `node_id`, which is at `path` and had `stat`, is a checkout of `blob`
  // or would be stored as it, and any later write changes that stat data. Git compares whole
  // seconds, so this waits for the end of the second of the file's last change.
  bool verify_file(NodeId node_id, const std::string& path, const StatData& stat,
                   const git::ObjectId& blob);

  // The files for which verify_file() has returned true.
  VerifiedFiles take_verified_files() { return std::move(verified_files_); }

 private:
  bool compare_file(NodeId node_id, const std::string& path, const StatData& stat,
                    const git::ObjectId& blob);
  bool has_content(const File& file, const std::string& path, const git::ObjectId& blob);
  std::optional<Bytes> read_attribute_file(const std::string& path);

  const GitDirectory& directory_;
  const Config& config_;
  const git::ObjectSource& objects_;
  NodeTable& nodes_;
  const VerifiedFiles& earlier_files_;
  VerifiedFiles verified_files_;
  std::optional<Attributes> attributes_;
};

// Returns once get_file_clock_time() is in a later second than `time`, unless that is far ahead.
void wait_for_next_second(FileTime time);

}  // namespace weir::client
