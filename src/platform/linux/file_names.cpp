#include "platform/file_names.h"

namespace weir {

std::optional<std::string_view> find_name_restriction(std::string_view /*name*/) {
  return std::nullopt;
}

std::string fold_path_case(std::string_view path) {
  return std::string(path);
}

std::string normalize_separators(std::string path) {
  return path;
}

}  // namespace weir
