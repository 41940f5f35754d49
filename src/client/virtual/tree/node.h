// The nodes of a mount. A directory shows the entries of a Git tree, its source, under those that
// differ from it. So a directory that nobody has entered costs nothing.

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <sys/stat.h>

#include <memory>

#include "client/virtual/state/virtual.pb.h"
#include "git/object_id.h"
#include "util/clock.h"

namespace weir::client {

// Also the kernel's number for a node. It is not reused while a mount lasts.
using NodeId = uint64_t;
inline constexpr NodeId kRootNodeId = 1;

// Nanoseconds since 1970.
using FileTime = int64_t;
inline constexpr FileTime kNanosecondsPerSecond = 1'000'000'000;

FileTime to_file_time(const timespec& time);
timespec to_timespec(FileTime time);
// The clock with which the kernel stamps files.
FileTime get_file_clock_time();

struct VirtualNode;

// The names of a directory that programs have asked for since the process started, also those that
// the kernel has forgotten since. It may contain others too.
class RequestedNames {
 public:
  void add_name(std::string_view name);
  void add_all_names();
  bool contains(std::string_view name) const;

 private:
  bool has_all_names_ = false;
  absl::flat_hash_set<uint32_t> hashes_;
};

struct DirectoryContent {
  // When the entries of the source appeared, unless `source_times` has a later time for one.
  FileTime source_time = 0;
  absl::flat_hash_map<std::string, FileTime> source_times;
  // The durable entries, which hide those of the source. Null marks a removed one.
  absl::flat_hash_map<std::string, VirtualNode*> entries;
  // Files of the source that the kernel refers to. They can be derived again at any time.
  absl::flat_hash_map<std::string, VirtualNode*> cached_files;
  // The offsets in listings of the names whose hashes have collided.
  absl::flat_hash_map<std::string, uint32_t> displaced_offsets;
  RequestedNames requested_names;

  FileTime get_source_time(std::string_view name) const;
};

struct VirtualNode {
  struct Link {
    VirtualNode* directory = nullptr;
    std::string name;

    bool operator==(const Link&) const = default;
  };

  NodeId id = 0;
  uint64_t inode_key = 0;     // It is the same after a restart.
  uint32_t inode_number = 0;  // As stat(2) shows it. InodeNumbers derives it from the key.
  uint32_t mode = 0;
  bool is_durable = false;  // False for an element of DirectoryContent::cached_files.
  // The blob of a file or link, or the source of a directory. A file without one has a local file.
  git::ObjectId object_id;
  // A local file shows the size and the modification time of the file on disk instead, and the
  // later of the two change times.
  uint64_t size = 0;
  FileTime modification_time = 0;
  FileTime change_time = 0;
  std::string link_target;                      // Of a symbolic link without a blob.
  std::unique_ptr<DirectoryContent> directory;  // Set for a directory.

  absl::InlinedVector<Link, 1> links;  // Empty for the root, and after the last unlink.
  uint64_t kernel_reference_count = 0;
  uint64_t write_count = 0;                    // Since the process started.
  std::optional<uint64_t> synced_write_count;  // At the last NodeTable::sync_file_first().
  Clock::time_point last_lookup_time;
  // Set if a switch has removed the node's last name, which was this path.
  std::optional<std::string> superseded_path;

  bool has_local_file() const { return S_ISREG(mode) && object_id.is_zero(); }
  bool is_removed() const { return links.empty() && id != kRootNodeId; }
  // The mode that Git would store, for a file or a link.
  uint32_t get_git_mode() const;
  // From the root, along the first link of each node. Unset if it has been removed.
  std::optional<std::string> get_path() const;

  proto::NodeRecord to_record() const;
};

// An entry of a source gets its inode key from where and when it appeared.
uint64_t derive_inode_key(uint64_t directory_inode_key, std::string_view name, FileTime time);

}  // namespace weir::client
