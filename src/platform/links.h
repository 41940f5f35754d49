// Links, and other ways to give content a name. A system or a file system may lack any of those
// whose names begin with "try", so each caller has another way.

#pragma once

#include "platform/file.h"

namespace weir {

// Throws io_failure.
void create_hard_link(const Path& source, const Path& path);
// Of the file that `path` leads to. Zero on any failure.
uint64_t count_hard_links(const Path& path);

// These return false on any failure, as when `path` exists.
bool try_create_hard_link(const Path& source, const Path& path);
// It links the open file, whatever has its name by now.
bool try_link_open_file(const File& source, const Path& path);
bool try_create_symbolic_link(const Path& target, const Path& path);

// Returns the target of the symbolic link `path`, or nullopt on any failure.
std::optional<std::string> try_read_symbolic_link(const Path& path);

// Makes the empty `destination` share the blocks of `source`, until either is written.
bool try_reflink_file(const File& source, const File& destination);

// Creates a read-write file on the file system of `directory`. It vanishes when it is closed or
// the process dies, unless Directory::try_link_file() has given it a name.
std::optional<File> try_create_unnamed_file(const Path& directory, Permissions permissions);

enum class LabelResult : uint8_t { created, exists, parent_missing };

// A label is an entry that appears together with its short text, so that no crash leaves it empty,
// and that never replaces another entry. On Linux it is a symbolic link. Throws io_failure.
LabelResult create_label(const Path& path, const std::string& text);
// Returns the text of the label at `path`. Any other entry gives nullopt, or text of its own.
std::optional<std::string> read_label(const Path& path);

}  // namespace weir
