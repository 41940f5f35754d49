// Access to the working tree that never follows a symbolic link.
//
// Every operation takes one path component and an open directory, and directories are opened one
// component at a time, none through a link. With names that exclude "..", "/" and ".git", no link
// in the working tree can redirect a write, whenever the link is created.

#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/links.h"
#include "platform/permissions.h"

namespace weir {

// What a file system can tell about the other users of a file: on Linux through a lease, and on
// Windows through a share mode.
enum class LeaseSupport : uint8_t {
  none,     // On NFS and SMB a lease is also refused for a file that no process has open.
  partial,  // A refusal proves that the file is in use. On overlayfs a mapping causes none.
  full,     // A lease is granted exactly if the file is not in use.
};

enum class RenameResult : uint8_t { renamed, source_missing, destination_exists };

// An open directory. Thread-safe. Failures that a method does not mention throw io_failure.
class Directory {
 public:
  static Directory open_root(const Path& path);

  // Opens the directory at relative path `prefix` (see util/path_text.h). Returns nullopt if a
  // component is missing or is not a directory.
  std::optional<Directory> open_below(std::string_view prefix) const;
  // As open_below(), but creates missing components. Returns nullopt if one is not a directory.
  std::optional<Directory> create_below(std::string_view prefix) const;

  // These return nullopt if there is no entry `name`.
  std::optional<FileStatus> get_status(const char* name) const;
  std::optional<File> open_file(const char* name, OpenMode mode) const;
  // For content that is verified afterwards: `path` may pass through symbolic links, and any
  // failure gives nullopt.
  std::optional<File> try_open_for_reading(const char* path) const;
  // False only if nothing is at the relative `path`, which may pass through links. It costs less
  // than get_status_below().
  bool may_have_entry(const char* path) const;
  bool is_readable(const char* name) const;
  std::string read_link(const char* name) const;
  std::vector<std::string> list_names() const;

  // As get_status(), for a relative `path` of any depth.
  std::optional<FileStatus> get_status_below(std::string_view path) const;
  // Returns the path of the file or link that has the name of a directory on the way to `prefix`.
  std::optional<std::string> find_non_directory(std::string_view prefix) const;

  LeaseSupport get_lease_support() const;
  // Opens a file to overwrite it. Returns nullopt unless the kernel confirms that no process has it
  // open, mapped or running. Others that open it then wait until it is closed. It needs
  // LeaseSupport::full.
  std::optional<File> open_if_unused(const char* name) const;

  // These return nullopt or false if the entry exists.
  std::optional<File> try_create_file(const char* name, Permissions permissions) const;
  bool try_create_link(const char* name, const std::string& target) const;
  // Gives the result of try_create_unnamed_file() the unused `name`. Returns false on any failure.
  bool try_link_file(const File& file, const char* name) const;
  // Gives `name`, which has `status`, the permissions of a new entry that is created with
  // `permissions`. Returns whether that changed them.
  bool reset_permissions(const char* name, const FileStatus& status, Permissions permissions) const;
  // Never replaces `destination`.
  RenameResult rename_entry(const char* source, const char* destination) const;
  // The same for `source` that is open as `file`, a result of try_create_file().
  RenameResult rename_open_file(const File& file, const char* source,
                                const char* destination) const;

  // Removes a file or a link, if it exists.
  void remove_file(const char* name) const;
  // The same, but it ignores failures.
  void try_remove_file(const char* name) const;
  // Returns false unless the entry was an empty directory that could be removed.
  bool remove_empty_directory(const char* name) const;
  // Removes an entry of any type with everything below it, if it exists.
  void remove_recursively(const char* name) const;

  // Makes the changes to the entries durable.
  void sync() const;
  // The same for those of the directories at `prefixes` that exist.
  void sync_below(std::span<const std::string_view> prefixes) const;
  // Makes the content of `name` durable. It does nothing for a link or an absent entry.
  void sync_file(const char* name) const;
  // Makes everything on the directory's file system durable, if `can_sync_file_system`.
  void sync_file_system() const;
  // As sync_file_system(), but it leaves any write error for that method to report.
  void write_back() const;
  uint64_t get_free_bytes() const;
  bool is_in_memory() const;

  const std::string& get_prefix() const { return prefix_; }
  // A path that leads to the directory while this object lives, and is usable at any depth.
  Path get_short_path() const;

 private:
  friend class WriteGuard;

  Directory(FileDescriptor descriptor, std::string prefix)
      : descriptor_(std::move(descriptor)), prefix_(std::move(prefix)) {}

  int get_descriptor() const { return descriptor_.get(); }
  std::optional<Directory> descend(std::string_view prefix, bool creates_missing) const;
  [[noreturn]] void fail(std::string_view action, std::string_view name) const;

  FileDescriptor descriptor_;
  std::string prefix_;
};

// These threads mostly wait, and concurrent syncs share a journal commit and a cache flush.
inline constexpr size_t kMaxSyncThreadCount = 32;

// Calls `sync` with each index below `task_count`, concurrently.
void run_syncs(size_t task_count, absl::FunctionRef<void(size_t)> sync);

}  // namespace weir
