// Runs Git in the submodules of a workspace, and reads their settings.

#pragma once

#include "client/store/git_command.h"
#include "client/store/local_repository.h"

namespace weir::client {

// The names of variables that hold values of submodule.NAME.update, for `git --config-env`. Git's
// own `checkout` overwrites ignored files, and the safe one does not.
inline constexpr std::string_view kSafeCheckoutVariable = "WEIR_SAFE_CHECKOUT";
inline constexpr std::string_view kPlainCheckoutVariable = "WEIR_PLAIN_CHECKOUT";

// An entry of .gitmodules.
struct Submodule {
  std::string name;
  Path path;  // From the root of its parent.
  // It is a gitlink whose directory is in the working tree and is not empty.
  bool has_files = false;
  bool is_populated = false;  // That directory has a .git.

  std::string get_key(std::string_view setting) const;
};

// Each `path` and `parent` is that of a submodule from the root of the workspace, or is empty for
// the workspace itself. The repository must outlive this object.
class SubmoduleGit {
 public:
  // With `is_forced`, Git runs no hooks and ignores replace refs.
  SubmoduleGit(const LocalRepository& repository, bool is_forced)
      : repository_(repository), is_forced_(is_forced) {}

  Path get_work_tree(const Path& path) const;
  Path find_git_directory(const Path& path) const;

  GitResult try_run(const Path& path, std::vector<std::string> arguments) const;
  // Returns the standard output. Throws io_failure if Git reports a failed file operation, and
  // otherwise conflict unless it exits with 0.
  Bytes run(const Path& path, std::vector<std::string> arguments) const;

  bool has_modules_file(const Path& parent) const;
  std::vector<Submodule> list_children(const Path& parent) const;

  // It takes every value of submodule.active to match. `initializes` says that the update
  // activates the submodules that have no settings.
  bool may_be_active(const Path& parent, const Submodule& submodule, bool initializes) const;

  // The value of submodule.NAME.update with a line feed, or nothing.
  Bytes read_update_mode(const Path& parent, const Submodule& submodule) const;

 private:
  bool is_nonempty_submodule(const Path& parent, const Path& path) const;

  const LocalRepository& repository_;
  const bool is_forced_;
};

}  // namespace weir::client
