// Windows has no virtual workspaces. No path is in one, and creating one is refused.

#include "client/commands/read_list.h"
#include "client/commands/virtual_clone.h"
#include "client/location/mount_table.h"
#include "client/virtual/file_monitor_hook.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/open_virtual_tree.h"
#include "client/virtual/output_directories.h"
#include "client/virtual/output_migration.h"

namespace weir::client {
namespace {

[[noreturn]] void refuse_mounts() {
  throw Error(ErrorCode::invalid_input, "virtual workspaces are not available on Windows");
}

}  // namespace

std::vector<MountTableEntry> list_mounts() {
  return {};
}
std::vector<Path> list_local_mount_points() {
  return {};
}
bool is_mount_live(const Path&) {
  return false;
}
bool is_mount_dead(const Path&) {
  return false;
}
void remove_mount(const Path&, bool) {}
void check_fuse_available() {
  refuse_mounts();
}

bool mount_workspace(const VirtualWorkspace&) {
  refuse_mounts();
}
void unmount_workspace(const VirtualWorkspace&, bool) {
  refuse_mounts();
}
void run_while_mounted(const VirtualWorkspace&, absl::FunctionRef<void()>) {
  refuse_mounts();
}
bool recover_workspace(const Path&) {
  return false;
}
void flush_mapped_files(const Path&) {
  refuse_mounts();
}
bool is_mount_salvaged(const GitDirectory&) {
  return false;
}
std::optional<Bytes> list_changed_paths(const Path&, std::string_view) {
  return std::nullopt;
}

// One that was copied from Linux is recognized, so that it is refused.
bool is_virtual_workspace(const GitDirectory& directory) {
  return exists(directory.git_dir / kVirtualStateDirectory);
}
std::unique_ptr<WorkingTree> open_virtual_tree(LocalRepository&, ObjectFetcher&) {
  refuse_mounts();
}
void mount_new_clone(const Path&, const CloneOptions&, Progress&, CloneResult&) {
  refuse_mounts();
}
std::optional<CloneResult> resume_virtual_clone(const CloneOptions&, Progress&) {
  refuse_mounts();
}

void create_output_directories(const LocalRepository&) {
  refuse_mounts();
}
void migrate_linked_outputs(const LocalRepository&, Progress&) {
  refuse_mounts();
}
std::vector<Path> list_output_directories_in(const LocalRepository&, const GitDirectory&) {
  return {};
}
bool try_remove_submodule_except_outputs(const LocalRepository&, const std::string&,
                                         const SubmoduleRemoval&, Progress&) {
  return false;
}
void run_without_generated_ignore_files(const LocalRepository&, const GitDirectory&,
                                        const std::string&, absl::FunctionRef<void()> check_out) {
  check_out();
}

std::vector<std::string> list_read_paths(const GitDirectory&) {
  refuse_mounts();
}
std::string format_read_list_line(std::string_view) {
  refuse_mounts();
}
// Real files need no read list, as on Linux.
ReadList::ReadList(const std::string&) {}
void ReadList::start_prefetch(LocalRepository&, ObjectFetcher&) const {}

}  // namespace weir::client
