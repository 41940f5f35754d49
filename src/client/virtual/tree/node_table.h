// The durable state of a mount: its nodes in memory, and the journal that they are rebuilt from.
//
// Safety argument. Every change is one transaction, which is appended to the journal before it is
// applied, by the same code that replays it. So a killed process loses nothing, and a failed append
// changes nothing. A power loss drops a suffix of the journal, but never a transaction before an
// fsync(2). A local file is removed only once the transaction that unlinked it is durable. Damaged
// state is never replayed in part: its files are salvaged, and the table starts with no tree.
//
// All I/O goes through a StateStorage and a TreeSource.

#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "client/virtual/tree/inode_numbers.h"
#include "client/virtual/tree/journal.h"
#include "client/virtual/tree/local_files.h"
#include "client/virtual/tree/transaction_builder.h"
#include "client/virtual/tree/tree_source.h"

namespace weir::client {

// Says whether the source file at a path lacks write permissions.
using ReadOnlyPolicy = std::function<bool(const std::string& path)>;

// Callers use it only inside run_locked(), unless a method says that it is thread-safe.
class NodeTable {
 public:
  // Replays the journal, or starts an empty root. With `expects_journal`, an absent one is damage.
  // The references must outlive it.
  NodeTable(StateStorage& storage, TreeSource& source, mode_t umask, bool expects_journal = false);

  // Calls `operation` under the table's mutex. If it needs sizes from the server, they are fetched
  // without the mutex and it starts again, so it must commit only after its last look-up.
  template <typename Operation>
  auto run_locked(Operation&& operation) {
    while (true) {
      try {
        const std::scoped_lock lock(mutex_);
        return operation();
      } catch (const AbsentSizes& absent) {
        source_.fetch_sizes(absent.tree);
      }
    }
  }

  VirtualNode* find_node(NodeId id);
  // As find_child(), for a path from the root.
  VirtualNode* find_path(std::string_view path);

  // These throw std::system_error.
  VirtualNode& get_node(NodeId id);
  VirtualNode& get_directory(NodeId id);
  ListingPointer get_source(const VirtualNode& directory);
  // Returns the child, for which it makes a node if needed, or null.
  VirtualNode* find_child(VirtualNode& directory, std::string_view name);
  std::vector<std::string> list_names(const VirtualNode& directory);
  struct stat get_status(const VirtualNode& node) const;

  NodeId allocate_id() { return next_id_++; }
  // The mode of a file with Git's mode `git_mode`. Thread-safe.
  uint32_t to_file_mode(uint32_t git_mode) const;
  // The same for the file at `path`, without write permissions if `policy` says so.
  uint32_t get_checkout_mode(const ReadOnlyPolicy& policy, const std::string& path,
                             uint32_t git_mode) const;
  void set_read_only_policy(ReadOnlyPolicy policy) { is_read_only_ = std::move(policy); }
  // Applies the policy to the cached files too, and returns those whose mode that changes.
  std::vector<NodeId> update_cached_modes();
  // A node whose last name a transaction with a CheckoutState removes is superseded.
  void commit(const TransactionBuilder& changes);
  // Frees the node if neither a durable entry nor the kernel refers to it.
  void release_if_unused(VirtualNode& node);
  // The next sync() makes the content of the node's local file, if any, durable before the journal.
  void sync_file_first(VirtualNode& node);

  const proto::CheckoutState& get_checkout() const { return checkout_; }
  const absl::flat_hash_map<NodeId, std::unique_ptr<VirtualNode>>& get_nodes() const {
    return nodes_;
  }
  size_t get_node_count() const { return nodes_.size(); }

  // These are thread-safe.
  const LocalFiles& get_files() const { return files_; }
  TreeSource& get_tree_source() const { return source_; }
  // Grows with each transaction. One precedes the first write to a file that has its blob.
  uint64_t get_commit_count() const { return commit_count_; }

  // Makes every transaction so far durable.
  void sync();
  // Rewrites the journal, unless less than half of it or `min_obsolete_bytes` is obsolete. It also
  // frees the inode numbers of files that earlier trees had.
  void compact_journal(uint64_t min_obsolete_bytes = 4 * kMebibyte);

 private:
  struct AbsentSizes {
    git::ObjectId tree;
  };

  // Replays the journal. Returns damaged also if it names a synced local file that is absent.
  JournalCondition replay_journal();
  void start_empty_tree(const proto::CheckoutState& checkout);
  VirtualNode& add_node(NodeId id);
  uint32_t get_source_mode(const VirtualNode& directory, std::string_view name,
                           uint32_t git_mode) const;
  void set_inode_key(VirtualNode& node, uint64_t key);
  VirtualNode& add_source_child(VirtualNode& directory, const ListedEntry& entry);
  // Adds the records of the unjournaled directories at and above `id`, and lists those in `ids`.
  void add_unjournaled_directories(NodeId id, TransactionBuilder& changes,
                                   absl::flat_hash_set<NodeId>& ids);
  void apply(const proto::TreeTransaction& transaction);
  // Returns the node that had the name, or null.
  static VirtualNode* detach_child(VirtualNode& directory, const std::string& name);
  void reconcile_files(bool has_torn_tail);
  void write_snapshot();
  void free_unused_inode_numbers();

  TreeSource& source_;
  const mode_t umask_;
  const LocalFiles files_;

  std::mutex sync_mutex_;  // Taken before `mutex_`.
  std::mutex mutex_;
  absl::flat_hash_map<NodeId, std::unique_ptr<VirtualNode>> nodes_;
  NodeId next_id_ = kRootNodeId + 1;
  InodeNumbers inode_numbers_;
  uint64_t inode_numbers_generation_ = 0;  // When they were last freed.
  proto::CheckoutState checkout_;
  ReadOnlyPolicy is_read_only_;
  // Directories that were first looked up on a full disk. They are as their sources describe them,
  // and get their records with the first transaction that depends on them.
  absl::flat_hash_set<NodeId> unjournaled_directories_;
  std::vector<NodeId> files_to_remove_;
  std::vector<NodeId> files_to_sync_;
  uint64_t commit_count_ = 1;
  uint64_t synced_commit_count_ = 0;
  uint64_t snapshot_bytes_ = 0;
  Journal journal_;
};

}  // namespace weir::client
