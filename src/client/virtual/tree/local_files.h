#pragma once

#include "client/virtual/state/state_storage.h"
#include "client/virtual/tree/node.h"
#include "platform/file_system.h"

namespace weir::client {

// In the state directory: the user's files that have no name in the mount. Only the user removes
// them, and commands warn while there are any.
inline constexpr char kRecoveryDirectoryName[] = "lost+found";
inline constexpr char kLocalFileDirectoryName[] = "files";

// The content of edited and new files: one plain file for each node, named by its id. It keeps no
// file open. Failures throw std::system_error. Thread-safe.
class LocalFiles {
 public:
  // `storage` must outlive it.
  explicit LocalFiles(StateStorage& storage);

  // Replaces what a failed operation may have left under that id.
  std::unique_ptr<StateFile> create_file(NodeId id) const;
  std::unique_ptr<StateFile> open_file(NodeId id) const;
  // Returns null if the file is absent.
  std::unique_ptr<StateFile> try_open_file(NodeId id) const;
  // Makes the converted file `index` of a SwitchRequest that of `id`.
  void adopt_incoming_file(int index, NodeId id, FileTime modification_time) const;
  // Gives the file the second name `path` in the recovery directory. Returns the directory whose
  // sync makes that name durable.
  std::string link_recovered_file(NodeId id, const std::string& path) const;
  // The same, with that sync.
  void recover_file(NodeId id, const std::string& path) const;
  // Does nothing if the file is absent.
  void remove_file(NodeId id) const;
  struct stat get_status(NodeId id) const;

  struct statvfs get_space() const { return storage_.get_space(); }
  // In ascending order.
  std::vector<NodeId> list_files() const;
  // Makes the creations so far durable.
  void sync_names() const;

 private:
  StateStorage& storage_;
};

}  // namespace weir::client
