// Operations on the entries of directories, by path. Unless a function says otherwise, a failure
// throws io_failure with the path and the cause.

#pragma once

#include <vector>

#include "platform/file_status.h"

namespace weir {

// The entries of `directory`, in no order; none if it is absent.
std::vector<Path> list_directory(const Path& directory);

// Creates the directory `path` unless an entry has that name. SharedPermissions apply to it.
void ensure_directory(const Path& path);

// Removes a file or a link, even a read-only one. Does nothing if `path` is absent.
void remove_file(const Path& path);
// For a file that a later call may remove instead. Returns whether this call removed it.
bool try_remove_file(const Path& path);
// Returns false unless `path` was an empty directory that could be removed.
bool try_remove_empty_directory(const Path& path);

// Removes an entry of any type with everything below it, if it exists. It follows no link or
// junction. A failure throws std::filesystem::filesystem_error.
void remove_tree(const Path& path);
// The same, but returns false on failure.
bool try_remove_tree(const Path& path);

// Renames an entry of any type. Returns false on any failure, as between two file systems.
bool try_move_entry(const Path& source, const Path& destination);
// Copies links as links, and skips special files, such as sockets. It makes each directory of
// `source` accessible to its owner. A failure throws std::filesystem::filesystem_error.
void copy_tree(const Path& source, const Path& destination);

// Swaps the two entries atomically. Linux only, like the mounts that need it.
void exchange_entries(const Path& left, const Path& right);

// Gives an end of file to each process that waits to open the named pipe `path` for reading.
// Returns false if there is none, and always on Windows.
bool try_wake_pipe_readers(const Path& path);

// Makes a file's content or a directory's entries durable, unless `path` is absent.
void sync_entry_if_exists(const Path& path);

// These set the modification time, by default to the present, and return false on any failure.
bool try_touch_file(const File& file, std::optional<FileTime> time = std::nullopt);
// Of the entry itself, even if it is a link.
bool try_touch_entry(const Path& path);

struct LastingFileId {
  FileId id;               // Its device may change at a reboot.
  FileTime creation_time;  // Zero if the file system does not record it.
};

// Starts no automount, and asks no network or FUSE file system. Returns nullopt on any failure.
std::optional<LastingFileId> try_get_cached_file_id(const Path& path);

// Opens a directory only for is_file_at(). It needs no permission, and does not hinder a rename.
File open_directory_reference(const Path& path);

// Of this process. Returns the cause of a failure.
std::error_code change_directory(const Path& path);

// Throws invalid_input if the system supports no workspace at `path`, which need not exist. On
// Windows that is a network share, since the lock of a directory does not reach other machines.
void check_workspace_location(const Path& path);

// What the machine has yet to write to its disks, or zero if that is unknown.
uint64_t read_dirty_bytes();

}  // namespace weir
