// Runs the installed Git, which is the authority on what its configuration and hooks mean.

#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

struct GitCommand {
  std::vector<std::string> arguments;  // Without "git".
  ByteView input;
  std::vector<std::string> added_environment;  // As in ProcessOptions.
  // If set, Git's standard error goes to the user, and not into GitResult::error_output.
  bool shows_errors = false;
  // If set, Git writes its standard output there, and not into GitResult::output.
  const File* output_file = nullptr;
};

struct GitResult {
  int exit_code = 0;
  Bytes output;
  Bytes error_output;

  // `error_output`, fit for an error message.
  std::string describe_errors() const;
  // Whether `error_output`, which is in English, reports a full disk or an exceeded quota.
  bool reports_full_disk() const;
};

// Runs `command` in `directory`, or in the current one if that is empty. Throws invalid_input only
// if Git cannot be started. All functions here are thread-safe.
GitResult try_run_git(const Path& directory, const GitCommand& command);

// Runs `command` on the repository, at the root of its working tree if it has one.
GitResult try_run_git(const GitDirectory& directory, const GitCommand& command);

// Returns the standard output. Throws invalid_input with Git's message unless Git exits with 0.
Bytes run_git(const Path& directory, const GitCommand& command);
Bytes run_git(const GitDirectory& directory, const GitCommand& command);

}  // namespace weir::client
