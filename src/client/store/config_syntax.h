// The syntax of Git's configuration files, with no I/O.

#pragma once

#include <optional>
#include <string>
#include <vector>

namespace weir::client {

struct ConfigEntry {
  std::string key;                   // As normalize_config_key() returns it.
  std::optional<std::string> value;  // Nullopt for a name with no '=', which means true.
  size_t begin_offset = 0;           // The entry's text, with its indentation and line feed.
  size_t end_offset = 0;
};

// Puts the section and the name in lower case. A subsection is case-sensitive.
std::string normalize_config_key(std::string_view key);

// Throws invalid_input, naming the line.
std::vector<ConfigEntry> parse_config(std::string_view text);

// Parses GIT_CONFIG_PARAMETERS, through which `git -c` reaches child processes.
std::vector<ConfigEntry> parse_config_parameters(std::string_view text);

// Returns `text` with all values of `key` replaced by `values`. Throws invalid_input.
std::string replace_config_values(std::string text, std::string_view key,
                                  const std::vector<std::string>& values);

}  // namespace weir::client
