// Removes the untracked files that untracked_files.h finds, with `git clean`, and then what Git
// leaves.

#pragma once

#include "client/store/flush_marker.h"
#include "client/workspace/files/untracked_files.h"
#include "git/sparse_profile.h"

namespace weir::client {

// `mode` is not `none`. The removals are durable, unless `flush_mode` leaves them to the flusher.
// `ignored_directories` count as ignored, whatever a .gitignore says. Throws io_failure.
void remove_untracked_files(const GitDirectory& directory, CleanMode mode,
                            const git::SparseProfile& cone, const EncodedIndex& index,
                            FlushMode flush_mode = FlushMode::wait,
                            std::span<const Path> ignored_directories = {});

// The same, for a caller that knows the topmost paths that hold no tracked file, ignored or not.
// It then usually reads no other directory, and not the index.
void remove_untracked_files(const GitDirectory& directory, CleanMode mode,
                            std::span<const Path> ignored_directories,
                            const git::SparseProfile& cone,
                            std::span<const std::string> topmost_paths);

// The same for the directory `path` of a submodule that has no .git, by the ignore rules of
// `directory`. The directory itself stays.
void remove_files_below_gitlink(const GitDirectory& directory, CleanMode mode,
                                const std::string& path);

// Returns the topmost entries below `root`, relative to it, that are neither one of `directories`
// nor a directory above one. "." in `directories` is `root`. It follows no symbolic link.
std::vector<Path> list_entries_outside(const Path& root, std::span<const Path> directories);

// Lets the owner remove everything below `root`. It follows no symbolic link, and ignores errors.
void make_directories_writable(const Path& root);

}  // namespace weir::client
