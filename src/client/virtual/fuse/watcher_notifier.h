// Gives inotify and fanotify watchers the events of a sync.
//
// The kernel raises a directory's events only for system calls, and for no FUSE notification. So
// child processes, the senders, create or remove each changed name, and the mount answers them
// alone with placeholder nodes that the tree never sees.
//
// Safety argument.
//   - The mount passes no change by a sender to the tree. A sender's process id cannot be
//     reused, since the mount reaps it only after it has forgotten the id.
//   - A sender changes a directory only after statfs(2) on its descriptor has given the answer
//     that this mount reserves for senders. So it changes no other file system, whatever has moved.
//   - The kernel caches no answer to a sender, so every other process looks the name up again.

#pragma once

#include <absl/container/btree_map.h>

#include <atomic>

#include "client/virtual/fuse/fuse_support.h"
#include "client/virtual/tree/tree_switch.h"

namespace weir::client {

struct DirectoryChanges {
  std::string path;  // Absolute.
  std::vector<const ChangedName*> changes;
};

// Thread-safe.
class WatcherNotifier {
 public:
  void add_changes(std::span<const ChangedName> changes);
  // Returns when the events of all added changes are queued. The caller holds no lock that a
  // request may wait for.
  void send_events(fuse_session* session, const Path& mount_point);

  // Meanwhile the kernel must cache no absent name, or it would not let a sender remove it.
  bool is_sending() const { return is_sending_; }
  bool is_from_sender(fuse_req_t request);
  static bool is_placeholder(NodeId id) { return id >= kFirstPlaceholderId; }

  // These answer requests of a sender. The first returns false, and does not answer, for a name
  // that has not changed.
  bool try_answer_lookup(fuse_req_t request, NodeId directory, std::string_view name);
  void answer_creation(fuse_req_t request, mode_t mode);
  void answer_removal(fuse_req_t request, NodeId directory, std::string_view name);
  static void answer_statfs(fuse_req_t request);

 private:
  using EntryKey = std::pair<NodeId, std::string>;

  static constexpr NodeId kFirstPlaceholderId = NodeId{1} << 63;

  void send_directories(fuse_session* session, std::span<const DirectoryChanges> directories);
  void reply_with_placeholder(fuse_req_t request, mode_t type);

  std::atomic<bool> is_sending_ = false;
  std::atomic<NodeId> next_placeholder_id_ = kFirstPlaceholderId;

  std::mutex send_mutex_;                              // Taken before `mutex_`.
  absl::btree_map<std::string, ChangedName> pending_;  // By path. Under `send_mutex_`.

  std::mutex mutex_;
  absl::flat_hash_map<EntryKey, const ChangedName*> sent_entries_;  // Into `pending_`.
  // For each running sender, the last of `sent_entries_` that it has looked up.
  absl::flat_hash_map<pid_t, EntryKey> senders_;
};

}  // namespace weir::client
