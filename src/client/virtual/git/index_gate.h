// Lets a sync skip writing the index, and keeps Git from an index that is not the true one.
//
// Safety argument. The file `index` is always one of two things.
//   - A regular file: the true index, which Git owns.
//   - A symbolic link into the control file system: the index is pending. Whoever follows the link
//     makes the mount process rename the true index over it, and is then led back to that file.
//     With no such process, following it fails with an error other than ENOENT, so Git stops.
// The true content of a pending index is the file saved-index or saved-index-GENERATION, or else
// what the journal's CheckoutState describes. A sync first makes the index pending, which saves it,
// and then changes the files and the generation in one transaction. So files and index change
// together. Until HEAD has followed, the index stays pending. Before Git gets the index, the
// journal records that the CheckoutState no longer describes it, so a lost file is an error.

#pragma once

#include <condition_variable>

#include "client/virtual/git/local_file_verifier.h"
#include "client/virtual/state/locked_workspace.h"
#include "client/virtual/tree/change_log.h"
#include "client/virtual/tree/node_table.h"
#include "client/workspace/index/stat_data.h"

namespace weir::client {

// Thread-safe. Its mutex is taken before that of the NodeTable.
class IndexGate {
 public:
  // The references must outlive it. It makes the index pending.
  IndexGate(const GitDirectory& directory, const git::ObjectSource& objects,
            const LockedWorkspace& workspace, TreeCatalog& catalog, NodeTable& nodes,
            ChangeLog& change_log);

  // Makes the index a regular file, and returns the target for the link in the control file
  // system. That is relative, so it is right at whichever path the caller sees the Git directory.
  // Throws conflict if a sync has not moved HEAD within seconds. A hook of that sync gets a locked
  // copy instead.
  Path materialize_index(pid_t caller_pid);
  // Whether the CheckoutState describes the index: it is pending, or Git has only read it.
  bool is_index_described();

  // Makes the index pending, and calls `commit` with the next generation while nobody can
  // materialize it.
  void replace_index(absl::FunctionRef<void(uint64_t generation)> commit);
  // Freeing a large file takes longer than the rest of a small sync, so it is done apart.
  void remove_obsolete_index();
  // Records that HEAD has followed the last sync.
  void finish_head_move();

  // Makes the index pending, so that Git fails while the files are absent. It needs no mount, and
  // does nothing before the first IndexGate of this release.
  static void suspend_index(const VirtualStatePaths& paths);
  // Suspends the index, calls `unmount`, and refuses to materialize the index from then on. Readers
  // of the index block during `unmount`, and succeed if that throws.
  void close_for_unmount(absl::FunctionRef<void()> unmount);

 private:
  proto::CheckoutState get_checkout();
  void update_checkout(absl::FunctionRef<void(proto::CheckoutState&)> update);
  std::optional<Path> find_saved_index();
  Path write_pending_index(pid_t caller_pid);
  bool is_sync_hook(pid_t pid);
  Path write_hook_index();
  void absorb_saved_index();
  void generate_index_file(const proto::CheckoutState& checkout, const Path& path);

  const GitDirectory directory_;
  const git::ObjectSource& objects_;
  const VirtualStatePaths paths_;
  const LockedWorkspace& workspace_;
  TreeCatalog& catalog_;
  NodeTable& nodes_;
  ChangeLog& change_log_;

  std::mutex mutex_;
  std::condition_variable head_moved_;
  std::optional<StatData> generated_file_;  // Git replaces the file to change it.
  VerifiedFiles verified_files_;            // As of the last generated index.
  bool is_closed_ = false;
  bool has_served_index_ = false;
  bool has_hook_index_ = false;
};

}  // namespace weir::client
