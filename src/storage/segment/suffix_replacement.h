#pragma once

#include <absl/functional/function_ref.h>

#include "platform/file.h"

namespace weir::storage {

// Durably replaces everything from `offset` on, in the segment file at `path`, with the output of
// `write_suffix`, which it may call twice. If the file cannot be written in place, a copy replaces
// it, with zeros for its unreadable blocks. So the segment must not be open.
void replace_file_suffix(const Path& path, uint64_t offset,
                         absl::FunctionRef<void(Sink&)> write_suffix);

}  // namespace weir::storage
