// Runs `git credential`, which asks the user's helpers or prompts.

#pragma once

#include <optional>

#include "platform/file.h"

namespace weir::client {

// The attributes of a credential, as lines of NAME=VALUE.
class GitCredential {
 public:
  // Completes the lines of `description`, with the configuration of the repository at `git_dir`,
  // which may be empty. Returns nullopt if neither a helper nor the user has an answer.
  static std::optional<GitCredential> fill(const Path& git_dir, std::string_view description);

  // Empty if the attribute is absent.
  std::string_view get_attribute(std::string_view name) const;
  // Returns the value of an Authorization header.
  std::string format_authorization() const;

  // These tell the helpers to store the credential, or to erase it.
  void approve() const;
  void reject() const;

 private:
  GitCredential(Path git_dir, Bytes attributes)
      : git_dir_(std::move(git_dir)), attributes_(std::move(attributes)) {}

  Path git_dir_;
  Bytes attributes_;
};

// For the process of a mount, which cannot prompt: a helper may read a file of that mount, whose
// download waits for the helper. From now on, Git and its helpers are killed after 30 seconds.
void enable_credential_helper_timeout();

}  // namespace weir::client
