// Git configuration. Keys have the form "section.subsection.name".

#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/store/git_directory.h"

struct git_config;

namespace weir::client {

// A snapshot of configuration files, with their includes. A later file overrides an earlier one.
// Every method throws invalid_input for a malformed file or value. Not thread-safe.
class Config {
 public:
  // The system, user, repository and worktree files.
  static Config load(const GitDirectory& directory);
  // The system and user files, for use before a repository exists.
  static Config load_global();
  // One file, which may be absent.
  static Config load_file(const Path& path);

  std::optional<std::string> get_string(const std::string& key) const;
  std::optional<bool> get_bool(const std::string& key) const;
  std::optional<int64_t> get_integer(const std::string& key) const;
  // Every value of a multi-valued key, in file order.
  std::vector<std::string> get_all(const std::string& key) const;
  // Every (key, value) whose key starts with `prefix`. Section and name are in lower case.
  std::vector<std::pair<std::string, std::string>> list(std::string_view prefix) const;

 private:
  explicit Config(const std::vector<Path>& paths);

  std::shared_ptr<git_config> config_;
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
