#include "platform/direct_writer.h"

#include <fcntl.h>

namespace weir {

// A file system without direct I/O refuses the flag, and the writes then use the page cache.
void DirectWriter::set_direct(bool is_direct) const {
  const int flags = ::fcntl(file_.get_descriptor(), F_GETFL);
  ::fcntl(file_.get_descriptor(), F_SETFL, is_direct ? flags | O_DIRECT : flags & ~O_DIRECT);
}

}  // namespace weir
