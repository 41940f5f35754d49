// The checks of one file of a backup. They need no cluster: each file proves its own content.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "git/object_id.h"
#include "platform/file.h"

namespace weir::cli {

// Reads all of the segment or state file `path`. Returns what is wrong with it, or nullopt.
std::optional<std::string> find_file_problem(const Path& path);

// Whether `path` is a segment file whose table is intact, whatever its entries are.
bool has_readable_table(const Path& path);

// Adds to `ids` the entries of the segment file `path` that are damaged, or are deltas that need a
// damaged one. The file must have a readable table.
void add_unreadable_ids(const Path& path, absl::flat_hash_set<git::ObjectId>& ids);

// Whether the segment file `path`, which must have a readable table, has an entry for one of `ids`.
bool has_any_entry(const Path& path, const absl::flat_hash_set<git::ObjectId>& ids);

// Both paths hold the same segment. Copies from `old_path` each entry that is damaged in
// `new_path`, and syncs that file. Returns false if `new_path` has no readable table.
bool try_merge_segment_files(const Path& new_path, const Path& old_path);

}  // namespace weir::cli
