// Moves a mount from one Git tree to another, as a checkout moves real files.

#pragma once

#include "client/virtual/tree/node_table.h"

namespace weir::client {

// A name whose entry in the kernel's cache is out of date.
struct StaleEntry {
  NodeId directory = 0;
  std::string name;
  // Expiry is ten times cheaper than eviction. But the answer to a look-up that is still on its way
  // would renew an expired entry.
  bool needs_eviction = false;
};

// A name that was written or removed, and that a program may know of: the kernel has looked it up,
// or its directory was listed.
struct ChangedName {
  NodeId directory = 0;
  std::string path;
  bool is_removed = false;
  bool is_directory = false;  // After the switch, or before it if `is_removed`.
};

struct SwitchPlan {
  proto::SwitchResponse response;  // If it has undecided paths, the rest is meaningless.
  TransactionBuilder changes;
  std::vector<std::pair<int, NodeId>> converted_files;  // Indexes into the request, and new nodes.
  std::vector<NodeId> kept_files;  // Their content must become durable with the switch.
  std::vector<StaleEntry> stale_entries;
  std::vector<ChangedName> changed_names;
  std::vector<NodeId> stale_directories;
  std::vector<NodeId> stale_files;  // Their modes have changed.
};

// A changed file gets a new node with the modification time `time`, so an open file keeps its
// bytes. The work is proportional to the directories that have nodes, not to the difference of the
// trees. Call it under the table's mutex. It changes nothing that a user of the mount can see.
// New nodes, and the tracked ones that a forced switch keeps, get their modes from `policy`.
SwitchPlan plan_switch(NodeTable& nodes, const proto::SwitchRequest& request, FileTime time,
                       const ReadOnlyPolicy& policy);

// Applies a `plan` without undecided paths, under the same hold of the mutex that made it.
// The files that have their blobs then follow `policy`.
void commit_switch(NodeTable& nodes, const proto::SwitchRequest& request, SwitchPlan& plan,
                   uint64_t generation, FileTime time, ReadOnlyPolicy policy);

}  // namespace weir::client
