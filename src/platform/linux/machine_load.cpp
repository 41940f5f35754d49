#include "platform/machine_load.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include "platform/file.h"
#include "util/error.h"
#include "util/text.h"

namespace weir {

size_t get_machine_core_count() {
  return std::max(::sysconf(_SC_NPROCESSORS_ONLN), 1L);
}

// The fourth field is "RUNNABLE/ALL".
size_t count_runnable_threads() {
  try {
    const std::vector<std::string> fields =
        absl::StrSplit(read_file("/proc/loadavg"), absl::ByAnyChar(" /"));
    return fields.size() < 4 ? 0 : parse_unsigned(fields[3]).value_or(0);
  } catch (const Error&) {
    return 0;
  }
}

}  // namespace weir
