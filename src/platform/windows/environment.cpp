#include "platform/environment.h"

#include "platform/file_names.h"

namespace weir {

Path get_user_cache_directory() {
  const std::string fallback = find_environment_variable("LOCALAPPDATA").value_or("~/.cache");
  return normalize_separators(get_user_directory("XDG_CACHE_HOME", fallback));
}

}  // namespace weir
