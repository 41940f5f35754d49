#include "platform/environment.h"

namespace weir {

Path get_user_cache_directory() {
  return get_user_directory("XDG_CACHE_HOME", "~/.cache");
}

}  // namespace weir
