// The checks of one file of a backup. They need no cluster: each file proves its own content.

#pragma once

#include "util/file.h"

namespace weir::cli {

// Reads all of the segment or state file `path`. Returns what is wrong with it, or nullopt.
std::optional<std::string> find_file_problem(const Path& path);

// Whether `path` is a segment file whose table is intact, whatever its entries are.
bool has_readable_table(const Path& path);

// Both paths hold the same segment. Copies from `old_path` each entry that is damaged in
// `new_path`, and syncs that file. Returns false if `new_path` has no readable table.
bool try_merge_segment_files(const Path& new_path, const Path& old_path);

}  // namespace weir::cli
