#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/virtual/tree/change_log.h"
#include "client/virtual/tree/node_table.h"
#include "platform/file_system.h"
#include "platform/random.h"
#include "util/single_flight.h"

namespace weir::client {

struct NodeStatus {
  NodeId id = 0;
  struct stat status{};
  bool is_cacheable = true;  // If not, the kernel must ask for `status` again before it uses it.
};

struct StatusChange {
  std::optional<mode_t> permissions;
  std::optional<uint64_t> size;
  // As for utimensat(2).
  timespec access_time{.tv_nsec = UTIME_OMIT};
  timespec modification_time{.tv_nsec = UTIME_OMIT};
};

enum class WriteOrigin : uint8_t {
  system_call,  // The writer gets the result.
  mapping,      // The kernel writes back a page of a shared mapping, and nobody may get the result.
};

// The operations of a file system, on a NodeTable. The kernel has checked permissions, and that no
// directory moves below itself. A method that returns a NodeStatus gives the kernel one reference.
// Failures throw std::system_error, or Error if content cannot be had. Thread-safe.
//
// Safety argument. A change of a file takes effect in its last step, under the table's mutex, as a
// switch does. If that step comes first, it changes the file's version stamp, so the switch treats
// the file as edited. If the switch comes first and supersedes the node, the step throws ESTALE.
// For a call with a path, the kernel then looks the path up again and repeats the call. A write
// through a descriptor fails. A write from a mapping also goes to the recovery directory. A change
// of a name throws ESTALE too if it shows that the kernel's cached entry is out of date.
class FileTree {
 public:
  // The arguments must outlive the tree. `git_file` is the content that .git gets.
  FileTree(NodeTable& nodes, ChangeLog& change_log, ByteView git_file);

  std::optional<NodeStatus> look_up(NodeId directory, std::string_view name);
  void forget_node(NodeId id, uint64_t reference_count);
  struct stat get_status(NodeId id);
  // Replaces a placeholder size by the true one. Returns false if the cluster still lacks the blob.
  // Throws ESTALE for a node that was replaced because of its size.
  bool resolve_size(NodeId id);
  // `callback` gets each node that is replaced because of its size, before the read fails. It must
  // make the kernel drop that node's attributes. Call this before the first request.
  void set_replacement_callback(std::function<void(NodeId)> callback) {
    replacement_callback_ = std::move(callback);
  }
  bool has_name(NodeId id, std::string_view name);
  // Returns the regular files that have one of `inode_numbers`.
  std::vector<NodeId> find_files(const absl::flat_hash_set<uint64_t>& inode_numbers);
  struct statvfs get_space() const { return nodes_.get_files().get_space(); }
  struct stat change_status(NodeId id, const StatusChange& change);

  // Returns false if the entry does not fit, which ends the listing. `offset` continues after it.
  using EntryVisitor =
      absl::FunctionRef<bool(const std::string& name, const NodeStatus&, uint64_t offset)>;
  // Visits the entries after `offset`, which is 0 at the start. Each that is neither added nor
  // removed during a listing comes exactly once.
  void list_directory(NodeId directory, uint64_t offset, bool adds_references, EntryVisitor visit);

  // Creates a file, a directory, a symbolic link, a pipe or a socket.
  NodeStatus create_node(NodeId directory, std::string_view name, mode_t mode,
                         std::string_view link_target = {});
  NodeStatus link_node(NodeId id, NodeId directory, std::string_view name);
  void remove_node(NodeId directory, std::string_view name);
  // `flags` are those of renameat2(2).
  void rename_node(NodeId old_directory, std::string_view old_name, NodeId new_directory,
                   std::string_view new_name, unsigned flags);

  std::string read_link(NodeId id);
  // The result is short only at the end of the file.
  Bytes read_file(NodeId id, uint64_t offset, size_t size);
  void write_file(NodeId id, uint64_t offset, ByteView data,
                  WriteOrigin origin = WriteOrigin::system_call);
  // `mode` is that of fallocate(2).
  void allocate_range(NodeId id, int mode, uint64_t offset, uint64_t size);
  // Makes the node's content and every name durable.
  void sync_node(NodeId id);

  // The answer to Git's fsmonitor hook.
  Bytes list_changes(std::string_view token);
  // Changes the size of each directory above one whose entries have changed since the last call,
  // and returns them. A Git without a token, as after each write of a sparse index, would keep
  // showing a subdirectory that has lost its last untracked file.
  std::vector<NodeId> mark_changed_ancestors();
  // Returns the unchanged files that were read since the last call. The kernel would serve them
  // from its cache without a request. So the caller invalidates their attributes, and the next
  // get_status() of one counts as a read.
  std::vector<NodeId> take_read_files();

 private:
  // The names of a directory by their offsets, which are hashes.
  using NameOrder = std::vector<std::pair<uint32_t, std::string>>;

  // Starts a read. Returns nullopt for a node with local content.
  std::optional<MountedBlob> find_blob(NodeId id);
  // Reads from the source, and replaces node `id` if `blob` turns out to have another size.
  Bytes read_blob_range(NodeId id, const MountedBlob& blob, uint64_t offset, size_t size);
  std::optional<uint64_t> find_actual_size(const MountedBlob& blob, const Error& read_error);
  void replace_node(NodeId id, uint64_t actual_size);
  // Gives the file a local copy of at most `max_size` bytes unless it has one, and opens that.
  std::unique_ptr<StateFile> open_for_writing(NodeId id, uint64_t max_size);
  // Calls `modify` for the result of open_for_writing(), as the safety argument describes.
  void modify_content(NodeId id, uint64_t max_size, WriteOrigin origin,
                      absl::FunctionRef<void(StateFile&)> modify);
  void recover_superseded_file(NodeId id, const std::string& path);

  // These need the table's mutex.
  void record_content_change(VirtualNode& node);
  NodeStatus describe_node(const VirtualNode& node) const;
  NodeStatus add_reference(VirtualNode& node);
  // As NodeTable::find_child(), for a name whose node the kernel must refer to.
  VirtualNode* find_known_child(VirtualNode& directory, std::string_view name);
  VirtualNode& get_known_child(VirtualNode& directory, std::string_view name);
  void check_name_unused(VirtualNode& directory, std::string_view name);
  void check_removable(const VirtualNode& directory, std::string_view name,
                       const VirtualNode& child);
  void unlink_child(TransactionBuilder& changes, const VirtualNode& directory,
                    std::string_view name);
  void record_change(const VirtualNode& directory, std::string_view name, const VirtualNode* node);
  void visit_directories(const std::string& path, const VirtualNode* node,
                         const git::ObjectId& source, ChangeLog::DirectoryVisitor visit);
  std::shared_ptr<const NameOrder> get_name_order(const VirtualNode& directory, bool is_restart);

  NodeTable& nodes_;
  TreeSource& source_;
  ChangeLog& change_log_;
  const uint64_t nonce_ = generate_nonce();        // Another process may reuse the id of a node.
  absl::flat_hash_set<NodeId> changed_ancestors_;  // The lowest ones. Under the table's mutex.
  // Files with blobs: those that were read since take_read_files(), and those that were only read
  // before. Under the table's mutex.
  absl::flat_hash_set<NodeId> read_files_;
  absl::flat_hash_set<NodeId> cached_files_;
  absl::flat_hash_set<NodeId> replaced_files_;  // By replace_node(). Under the table's mutex.
  std::function<void(NodeId)> replacement_callback_;
  SingleFlight<NodeId, bool> copies_;
  LruCache<NodeId, NameOrder> name_orders_;
};

}  // namespace weir::client
