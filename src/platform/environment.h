// The process's environment variables, and the user's directories that they name.

#pragma once

#include <optional>
#include <string>

#include "platform/file.h"

namespace weir {

std::optional<std::string> find_environment_variable(const std::string& name);

// Replaces the tilde of a leading "~/" by $HOME.
std::string expand_home_directory(const std::string& path);

// The value of the variable unless it is empty, or else `default_path` with its tilde expanded.
Path get_user_directory(const std::string& variable_name, const std::string& default_path);
// $XDG_CONFIG_HOME, or ~/.config.
Path get_user_config_directory();

// $XDG_CACHE_HOME, or ~/.cache, or on Windows %LOCALAPPDATA%.
Path get_user_cache_directory();

}  // namespace weir
