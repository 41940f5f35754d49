// Creates commits for a user who runs no Git command.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/workspace/files/changed_paths.h"

namespace weir::client {

// Returns `text` with line feeds as line ends, without surrounding white space, and with a final
// line feed. Throws invalid_input if nothing is left.
std::string clean_commit_message(std::string_view text);

// Stores a commit, and moves no ref. Git supplies the author, and signs it under commit.gpgSign.
// Where Git has no name or e-mail address, the user's identity on the server stands in.
git::ObjectId create_commit(LocalRepository& repository, ObjectFetcher& fetcher,
                            const git::ObjectId& tree, const git::ObjectId& parent,
                            const std::string& message);

// Stages the working versions of the paths of `changes`, and commits those alone on top of HEAD,
// with Git's hooks. Returns the paths that the commit changes; if there are none, it makes no
// commit. Throws conflict for a path outside the profile, unless it is a new file. The caller holds
// the WorkspaceLock.
std::vector<std::string> commit_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                      const StatusPaths& changes, const std::string& message,
                                      bool skips_verification);

}  // namespace weir::client
