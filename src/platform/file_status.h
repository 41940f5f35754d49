// What the file system records about an entry. Unless a function says otherwise, a failure throws
// io_failure with the path and the cause.

#pragma once

#include <compare>
#include <optional>

#include "platform/file.h"

namespace weir {

// On Windows a junction, and any other reparse point that redirects a name, is a link.
enum class FileType : uint8_t { absent, regular, directory, link, other };

// Since 1970.
struct FileTime {
  int64_t seconds = 0;
  int64_t nanoseconds = 0;

  auto operator<=>(const FileTime&) const = default;
};

// Identifies a file while it exists. A later file may get the same id.
struct FileId {
  uint64_t device = 0;
  uint64_t inode = 0;

  auto operator<=>(const FileId&) const = default;
};

struct FileStatus {
  FileType type = FileType::absent;
  Permissions permissions = 0;
  uint32_t owner_id = 0;  // Zero on Windows, like `group_id`.
  uint32_t group_id = 0;
  FileId id;
  uint64_t link_count = 0;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  FileTime modification_time;
  // Of the last change to the content or the metadata. No program can set it to another time.
  FileTime change_time;
  // What this system's Git stores as the ctime in its index: `change_time` on Linux, and the time
  // of creation on Windows.
  FileTime git_ctime;

  bool is_regular_file() const { return type == FileType::regular; }
  bool is_directory() const { return type == FileType::directory; }
  bool is_link() const { return type == FileType::link; }
  bool is_executable() const { return (permissions & 0100) != 0; }
  bool is_read_only() const { return (permissions & 0200) == 0; }
};

FileStatus get_file_status(const File& file);
// Of the file that `path` leads to. Returns nullopt on any failure.
std::optional<FileStatus> try_get_file_status(const Path& path);
// Of the entry itself, even if it is a link. Returns nullopt on any failure.
std::optional<FileStatus> try_get_entry_status(const Path& path);

// The type of the entry itself, even if it is a link.
FileType get_entry_type(const Path& path);
// The same, but any failure gives FileType::absent.
FileType try_get_entry_type(const Path& path);

// Returns nullopt if the file system does not record it, or on any failure.
std::optional<FileTime> try_get_creation_time(const Path& path);

// The time that a file would get if it were changed now. It may lag the wall clock by a tick.
FileTime get_current_file_time();

// Whether `path` still leads to `file`.
bool is_file_at(const File& file, const Path& path);

// Whether the two have the same inode, type, permissions, size and modification time. A rename or a
// new hard link changes none of these.
bool is_same_file_version(const FileStatus& left, const FileStatus& right);

// The id that this system's Git stores in its index. On Windows it is zero.
FileId get_git_file_id(const FileStatus& status);

// Always true on Windows.
bool is_owned_by_user(const FileStatus& status);

}  // namespace weir
