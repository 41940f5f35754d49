// The extension FSMN of gitformat-index(5). An entry that is not dirty was unchanged at the time of
// the token, so Git examines its file only if the monitor has reported a change since.

#pragma once

#include <optional>
#include <vector>

#include "util/bytes.h"

namespace weir::client {

struct FileMonitorState {
  std::string token;
  std::vector<bool> is_dirty;  // For each entry.
};

// Returns nullopt for another version than 2. Throws corruption.
std::optional<FileMonitorState> decode_file_monitor_extension(ByteView content, size_t entry_count);
Bytes encode_file_monitor_extension(std::string_view token, const std::vector<bool>& is_dirty);

// Returns Git's EWAH bitmap, as one marker word and the words up to the last set bit.
Bytes encode_bitmap(const std::vector<bool>& bits);

}  // namespace weir::client
