// `weir undo`.

#pragma once

#include "client/commands/submit.h"

namespace weir::client {

struct UndoResult {
  git::ObjectId undone_id;
  std::vector<std::string> paths;        // Those that the reversal changes.
  std::optional<SubmitSummary> summary;  // Unset if the branch had none of the changes any more.
};

// Lands a commit on the upstream that reverses the changes of `revision` against its first parent,
// and then syncs. It submits no other commit, and needs no file content. Throws conflict, with
// nothing landed, if a later commit or local work changes one of the files, or another user has
// locked one. A failure of the sync is a warning.
UndoResult undo_commit(LocalRepository& repository, ObjectFetcher& fetcher,
                       const std::string& revision, const std::optional<std::string>& message,
                       const SubmitOptions& options);

}  // namespace weir::client
