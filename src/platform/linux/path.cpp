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

Path get_current_directory() {
  return std::filesystem::current_path();
}

Path canonical(const Path& path) {
  return std::filesystem::canonical(path);
}

Path canonical(const Path& path, std::error_code& error) {
  return std::filesystem::canonical(path, error);
}

Path weakly_canonical(const Path& path) {
  return std::filesystem::weakly_canonical(path);
}

Path weakly_canonical(const Path& path, std::error_code& error) {
  return std::filesystem::weakly_canonical(path, error);
}

}  // namespace weir
