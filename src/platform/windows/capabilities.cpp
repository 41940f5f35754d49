#include "platform/capabilities.h"

namespace weir {

SystemCapabilities get_system_capabilities() {
  return {};
}

}  // namespace weir
