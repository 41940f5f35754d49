// Git configuration, as the installed Git reads it. Keys have the form "section.subsection.name".

#pragma once

#include <string>
#include <vector>

#include "client/store/git_directory.h"
#include "platform/shared_permissions.h"

namespace weir::client {

// A snapshot of `git config --list`. A later value overrides an earlier one. Each load starts a
// process, so use LocalRepository::get_config() where there is one.
// Every method throws invalid_input for a malformed file or value. Thread-safe.
class Config {
 public:
  // Every scope, with the files that they include.
  static Config load(const GitDirectory& directory);
  // As load(), for the repository that Git finds from the current directory.
  static Config discover();
  // As load(), for use outside a repository.
  static Config load_global();
  // One file, without the files that it includes.
  static Config load_file(const Path& path);

  std::optional<std::string> get_string(const std::string& key) const;
  // Expands a leading "~/", "~USER/" or "%(prefix)/".
  std::optional<Path> get_path(const std::string& key) const;
  std::optional<bool> get_bool(const std::string& key) const;
  std::optional<int64_t> get_integer(const std::string& key) const;
  // Every value of a multi-valued key, in file order.
  std::vector<std::string> get_all(const std::string& key) const;
  // Every (key, value) whose key starts with `prefix`. Section and name are in lower case.
  std::vector<std::pair<std::string, std::string>> list(std::string_view prefix) const;

 private:
  // `listing` is the output of `git config --null --list`.
  explicit Config(const std::string& listing);

  std::vector<std::pair<std::string, std::string>> entries_;
};

// Returns nullopt unless `text` is one of Git's spellings of true or false.
std::optional<bool> try_parse_config_bool(std::string_view text);

// Parses core.sharedRepository. Throws invalid_input.
SharingRule get_sharing_rule(const Config& config);

struct ConfigChange {
  std::string key;
  std::vector<std::string> values;  // They replace all values of the key. None removes it.
};

enum class ConfigScope : uint8_t {
  repository,
  // config.worktree if extensions.worktreeConfig is on, else the repository's file.
  worktree,
  // config.worktree of the main worktree, even if Git does not read it yet.
  main_worktree,
};

// Applies `changes` atomically and durably under Git's lock, keeping the rest of the file as it is.
void update_config(const GitDirectory& directory, const std::vector<ConfigChange>& changes,
                   ConfigScope scope = ConfigScope::repository);

// Makes the repository's configuration files durable. Git replaces them without a flush, so a power
// loss could leave them filled with zeros.
void sync_config(const GitDirectory& directory);

}  // namespace weir::client
