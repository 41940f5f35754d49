// `weir revert`.
//
// Safety argument. The steps are, each durable before the next starts:
//   1. Fetch the versions to return to. Nothing visible has changed.
//   2. Write the marker (revert_marker.h), which lists the paths.
//   3. Copy each committed or staged version that the file no longer has, and move the file itself
//      into the copies (reverted_copies.h).
//   4. Update the index, then rewrite the unsubmitted commits.
//   5. Rename complete files into place, without replacing any that was saved meanwhile.
//   6. Remove the marker.
// So every version has a name at every moment, and a repetition finishes the work. After a kill a
// file may be absent. The marker keeps `weir submit -m` from landing that.

#pragma once

#include "client/commands/editing/reverted_copies.h"
#include "client/fetch/object_fetcher.h"

namespace weir::client {

enum class RevertedChange : uint8_t { edit, addition, deletion };

struct RevertedFile {
  std::string path;
  RevertedChange change = RevertedChange::edit;
  std::vector<RevertedCopy> copies;  // Oldest version first.
};

// Returns the files that `patterns` select (path_selection.h) to the versions that the workspace
// last got from the server. It discards their edits, their staged versions and their changes in
// unsubmitted commits. Throws conflict, with nothing changed, if a program is writing one of them.
std::vector<RevertedFile> revert_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                       const std::vector<std::string>& patterns);

// Releases the user's locks on the files that `patterns` select, and returns their paths.
std::vector<std::string> unlock_selected_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                               const std::vector<std::string>& patterns);

struct RestoredFile {
  RevertedCopy source;
  std::optional<RevertedCopy> replaced;  // The copy of an edit that was at its path.
};

// Puts back the latest copy of each selected file, or that with `number`. Throws not_found if a
// pattern selects no copy.
std::vector<RestoredFile> restore_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                        const std::vector<std::string>& patterns,
                                        std::optional<uint64_t> number);

}  // namespace weir::client
