// The user's workspaces on this machine, for the work that no command asks for: mounting them after
// a reboot, and renewing their pins (docs/internals/daemon.md).

#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "platform/file.h"

namespace weir::client {

struct RegisteredWorkspace {
  Path work_tree;
  std::vector<std::string> environment;  // Only variables that cannot hold a credential.
  Permissions umask = 0;
};

// Stores the id of a workspace of real files in its Git directory, for add_relocated_workspaces().
// It skips a linked worktree, and ignores errors.
void write_registered_id(const Path& work_tree);

// A set of workspaces on disk, by their ids (workspace_id.h). Any number of processes may use it at
// once.
class WorkspaceRegistry {
 public:
  static WorkspaceRegistry open_mounts() { return WorkspaceRegistry("mounts"); }
  static WorkspaceRegistry open_workspaces() { return WorkspaceRegistry("workspaces"); }

  // Records `work_tree` with this process's environment and umask. It does nothing if the state
  // directory is not writable. Call it while no other thread creates files.
  void add_workspace(const Path& work_tree) const;
  // Searches the other local file systems once for each missing workspace of real files, and adds
  // every copy of it. The old record stays, since its disk may only be detached, and
  // list_workspaces() still reports it, since each copy may be a backup.
  // It calls write_registered_id() for each workspace that it finds.
  void add_relocated_workspaces() const;
  void remove_workspace(const Path& work_tree) const;
  // Returns the workspaces at their present paths. It searches for one that has left its recorded
  // path, and calls `report_missing` with that path if the search fails. Later calls omit such a
  // workspace silently until it is back, as on a disk that is attached again.
  std::vector<RegisteredWorkspace> list_workspaces(
      absl::FunctionRef<void(const Path&)> report_missing) const;

 private:
  explicit WorkspaceRegistry(std::string_view name);

  Path get_record_path(std::string_view key) const;
  void remove_absent_workspaces() const;

  const Path directory_;
};

}  // namespace weir::client
