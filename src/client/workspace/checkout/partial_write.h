#pragma once

#include <absl/functional/function_ref.h>

#include "platform/file.h"

namespace weir::client {

inline constexpr size_t kSectorBytes = 512;

// Passes what `write_content` produces to `output`, in writes that end at sector boundaries, apart
// from the last.
void write_whole_sectors(Sink& output, absl::FunctionRef<void(Sink&)> write_content);

// Whether `file` can be what an interrupted write left. `write_new` produces the content that was
// being written, over `old_content` if the file was rewritten in place, and otherwise that is
// empty.
//
// A killed process stops at a page boundary, and a power loss keeps or drops whole sectors. So each
// sector is new, old or zero, and the file has the old size, the new size or whole sectors. An edit
// by a person almost never has that form, and if it does, it holds no byte that the repository
// lacks.
bool is_partial_write(const File& file, ByteView old_content,
                      absl::FunctionRef<void(Sink&)> write_new);

}  // namespace weir::client
