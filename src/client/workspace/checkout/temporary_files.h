// The names under which a checkout holds a file next to its path. They depend only on the path, so
// recovery finds them from the plan.

#pragma once

#include "client/transport/progress.h"
#include "client/workspace/checkout/file_change.h"
#include "platform/directory.h"

namespace weir::client {

// For the new file of `name`, until it is complete.
std::string make_staged_name(std::string_view name);
// For the entry that was at `name`, until it is known to hold no local edit.
std::string make_displaced_name(std::string_view name);

// Renames the displaced entry of `name` back, if there is one. If `name` is in use again, it calls
// rename_to_backup() instead.
void restore_displaced_entry(const Directory& directory, const char* name, Progress& progress);

// Renames `source` to the first unused NAME.weir-kept-NUMBER, and returns that path.
std::string rename_to_backup(const Directory& directory, const char* source, std::string_view name);

// After an interruption, removes the staged files of `changes` and restores the displaced entries.
void recover_temporary_files(const Directory& root, std::span<const FileChange> changes,
                             Progress& progress);

}  // namespace weir::client
