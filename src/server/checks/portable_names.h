// File names as Windows and macOS see them.

#pragma once

#include <string>
#include <string_view>

namespace weir::server {

bool is_utf8(std::string_view text);

// Returns the same text for names or paths that differ only in case or in Unicode normalization.
// In text that is not UTF-8 it folds only ASCII letters.
std::string fold_name(std::string_view name);

// Says why Windows or macOS cannot create a file called `name`. Empty if both can.
std::string_view find_name_defect(std::string_view name);

}  // namespace weir::server
