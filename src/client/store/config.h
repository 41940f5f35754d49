// Git configuration. Keys have the form "section.subsection.name".

#pragma once

#include <string>
#include <vector>

#include "client/store/config_syntax.h"
#include "client/store/git_directory.h"

namespace weir::client {

// A snapshot of configuration files. A later value overrides an earlier one. It follows `include`
// and `includeIf "gitdir:..."`; other conditions count as false.
// Every method throws invalid_input for a malformed file or value. Thread-safe.
class Config {
 public:
  // The system, user, repository and worktree files, then the values in Git's environment
  // variables.
  static Config load(const GitDirectory& directory);
  // As load(), for use before a repository exists.
  static Config load_global();
  // One file, which may be absent.
  static Config load_file(const Path& path);

  std::optional<std::string> get_string(const std::string& key) const;
  // Expands a leading "~/".
  std::optional<Path> get_path(const std::string& key) const;
  std::optional<bool> get_bool(const std::string& key) const;
  std::optional<int64_t> get_integer(const std::string& key) const;
  // Every value of a multi-valued key, in file order.
  std::vector<std::string> get_all(const std::string& key) const;
  // Every (key, value) whose key starts with `prefix`. Section and name are in lower case.
  std::vector<std::pair<std::string, std::string>> list(std::string_view prefix) const;

 private:
  Config() = default;

  void add_user_files();
  void add_file(const Path& path, int include_depth = 0);
  void add_environment();
  const ConfigEntry* find_last(const std::string& key) const;

  Path git_dir_;  // Empty without a repository.
  std::vector<ConfigEntry> entries_;
};

struct ConfigChange {
  std::string key;
  std::vector<std::string> values;  // They replace all values of the key. None removes it.
};

enum class ConfigScope : uint8_t {
  repository,
  // config.worktree if extensions.worktreeConfig is on, else the repository's file.
  worktree,
};

// Applies `changes` atomically and durably under Git's lock, keeping the rest of the file as it is.
void update_config(const GitDirectory& directory, const std::vector<ConfigChange>& changes,
                   ConfigScope scope = ConfigScope::repository);

}  // namespace weir::client
