// `weir submit -m`.

#pragma once

#include "client/commands/submit.h"

namespace weir::client {

struct ChangeSubmission {
  std::string message;
  std::vector<std::string> patterns;  // As in PathSelection. None stands for the whole workspace.
  bool keeps_locks = false;
};

struct SubmittedChanges {
  SubmitSummary summary;
  std::vector<std::string> paths;  // Those that the new commit changes.
};

// Commits the selected edited, new and deleted files, then submits as submit() does and releases
// their locks. After a refusal the commit is taken back, so that the files are plain edits again.
// It never writes one of the files, so no kill can lose one, and a repetition finishes the work.
SubmittedChanges submit_changes(LocalRepository& repository, ObjectFetcher& fetcher,
                                const ChangeSubmission& submission, SubmitOptions options);

}  // namespace weir::client
