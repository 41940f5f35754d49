// Selects design alternatives for the measurements in journal/slice-sharing.md and
// journal/client-delta-storage.md. The next commit removes it.

#pragma once

#include <cstdlib>
#include <string_view>

namespace weir {

inline bool is_experiment_enabled(std::string_view name) {
  static const char* const names = std::getenv("WEIR_EXPERIMENT");
  return names != nullptr && std::string_view(names).find(name) != std::string_view::npos;
}

}  // namespace weir
