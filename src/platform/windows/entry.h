// Operations on an entry through a handle, which the functions by path and Directory share. Each
// that fails leaves the cause in GetLastError().

#pragma once

#include "platform/windows/system_call.h"

namespace weir {

enum class EntryDisposition : uint8_t { open, create_file, open_or_create_directory };

// Opens the entry `name` of the directory `parent`, and never what a link leads to. The kernel gets
// the name unchanged, so it denotes no device and keeps a final dot. A name with a separator or a
// stream, "..", and the short name of another entry count as absent. "." is `parent` itself.
FileDescriptor try_open_child(HANDLE parent, std::string_view name, DWORD access,
                              EntryDisposition disposition = EntryDisposition::open,
                              DWORD attributes = FILE_ATTRIBUTE_NORMAL, DWORD sharing = kShareAll);
// Opens the entry of `handle` again, with other rights.
FileDescriptor try_reopen(HANDLE handle, DWORD access);

// FileType::absent on failure.
FileType read_entry_type(HANDLE handle);
// The target of a symbolic link or a junction, with '/' between its names.
std::optional<std::string> try_read_link_target(HANDLE handle);

DWORD get_access(OpenMode mode);
DWORD get_attributes(Permissions permissions);
bool try_set_read_only(HANDLE handle, bool is_read_only);
// Afterwards no write through `handle` changes the time.
bool try_set_modification_time(HANDLE handle, FileTime time);

// These two need the right DELETE. The name vanishes at once where the file system has POSIX
// semantics, as NTFS has, and otherwise when the last handle is closed.
bool try_delete_entry(HANDLE handle);
// `destination` is a name in `parent`, or without that a result of to_extended_path().
bool try_rename_entry(HANDLE handle, HANDLE parent, std::wstring destination, bool replaces);
// An unused path in `directory` for a file whose removal waits for the end of its mappings. If it
// outlives a crash, it counts as a stale staged file.
Path make_removed_path(const Path& directory);

// Makes the content of a file or the entries of a directory durable, whatever the handle's rights.
bool try_flush_entry(HANDLE handle);

}  // namespace weir
