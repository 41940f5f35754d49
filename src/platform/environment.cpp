#include "platform/environment.h"

#include <cstdlib>

namespace weir {

Path get_user_directory(const std::string& variable_name, const std::string& default_path) {
  const std::string path = find_environment_variable(variable_name).value_or("");
  return path.empty() ? expand_home_directory(default_path) : path;
}

std::optional<std::string> find_environment_variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? std::optional<std::string>(value) : std::nullopt;
}

std::string expand_home_directory(const std::string& path) {
  return path.starts_with("~/") ? find_environment_variable("HOME").value_or("") + path.substr(1)
                                : path;
}

Path get_user_config_directory() {
  return get_user_directory("XDG_CONFIG_HOME", "~/.config");
}

}  // namespace weir
