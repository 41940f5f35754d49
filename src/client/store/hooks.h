#pragma once

#include "client/store/config.h"

namespace weir::client {

// Runs a repository's hooks through `git hook run`, so core.hooksPath and hooks defined in the
// configuration apply. No process is started for a hook that does not exist. Thread-safe.
class Hooks {
 public:
  // Runs nothing.
  Hooks() = default;
  Hooks(const GitDirectory& directory, const Config& config);

  bool contains(std::string_view name) const;

  // Returns the exit code of the hook `name`, or 0 if there is none. Its output goes to standard
  // error.
  int run(std::string_view name, const std::vector<std::string>& arguments,
          ByteView input = {}) const;

  // Returns the arguments of a Git command that runs the hook `name`, or none if there is no hook.
  // A configured hook reads `input_path`, and any other inherits the input of the command.
  std::vector<std::string> make_git_arguments(std::string_view name,
                                              const std::vector<std::string>& arguments,
                                              const Path& input_path = {}) const;

 private:
  bool has_file(std::string_view name) const;

  GitDirectory directory_;
  Path hooks_directory_;
  std::vector<std::string> configured_events_;  // The values of hook.NAME.event.
};

// Returns the global options that keep Git from running the hooks of `events` that are defined in
// the configuration. core.hooksPath does not affect those.
std::vector<std::string> list_hook_disabling_options(
    std::initializer_list<std::string_view> events);

}  // namespace weir::client
