#include "platform/capabilities.h"

namespace weir {

SystemCapabilities get_system_capabilities() {
  return {.has_background_processes = true,
          .can_sync_file_system = true,
          .can_prefetch_files = true,
          .can_remove_open_files = true,
          .accepts_all_names = true};
}

}  // namespace weir
