#include "platform/path.h"

#include <algorithm>

namespace weir {

Path::Path(const std::filesystem::path& system_path) : text_(system_path.native()) {}

Path::operator std::filesystem::path() const {
  return text_;
}

size_t Path::get_root_size() const {
  return std::min(text_.find_first_not_of('/'), text_.size());
}

}  // namespace weir
