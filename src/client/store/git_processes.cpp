#include "client/store/git_processes.h"

namespace weir::client {

bool is_index_lock(const Path& path) {
  const std::string name = path.filename();
  return name == "index.lock" || (name.starts_with("next-index-") && name.ends_with(".lock"));
}

}  // namespace weir::client
