#include "platform/random.h"

#include <sys/random.h>

#include "util/error.h"

namespace weir {

Bytes generate_random_bytes(size_t count) {
  Bytes bytes(count, '\0');
  for (size_t offset = 0; offset < count;) {
    const ssize_t result = getrandom(bytes.data() + offset, count - offset, 0);
    if (result < 0) {
      throw_system_error("read", "the random generator");
    }
    offset += static_cast<size_t>(result);
  }
  return bytes;
}

}  // namespace weir
