// Syntax checks for objects from outside. They reject what `git fsck` reports as an error, and the
// tree entries that could write outside a working tree or into `.git`. They accept the harmless
// irregularities of old histories: tags with no tagger, modes such as 0100664 or 040000, and
// irregular spacing, dates and time zones in author lines.

#pragma once

#include "git/object.h"

namespace weir::git {

inline constexpr size_t kMaxTreeEntryNameBytes = 4096;

// Throws invalid_input with a message that names `id` and the defect.
void check_object(const ObjectId& id, ObjectType type, ByteView content);

// Returns false for the empty name, ".", "..", a name with '/', and every spelling that ext4, NTFS
// or HFS+ resolves to ".git". If `mode` is kModeSymlink, also for the spellings of ".gitmodules".
bool is_safe_entry_name(std::string_view name, uint32_t mode);

}  // namespace weir::git
