// Moves the working tree, the index and HEAD to a commit.
//
// Safety argument. The steps are, each durable before the next starts:
//   1. Fetch and verify every blob. Find conflicts. No visible state has changed.
//   2. Sync what Git has committed or staged (git_writes.h), then write the intent log.
//   3. Remove and write files.
//   4. Write the sparse patterns, then the index, then the branch and HEAD.
//   5. Remove the intent log.
// After a crash the next command plans the logged checkout again, with no network. If the index is
// the old one, the plan is the same, and each file is old, new, partly written or absent; anything
// else is the user's and stays. If the index is the new one, the plan is empty. Git's index lock is
// held from the conflict check on, so stock Git cannot change a half-updated working tree.
//
// With FlushMode::defer, step 3 is not durable before step 4; flush_marker.h covers that.
//
// Step 3 is ordered with the writes of other programs by file_writer.h and file_remover.h.
//
// Two kinds of checkout need the network for their recovery. A large first checkout, which has no
// earlier state to keep, fetches most blobs in step 3 and writes each file as its blob arrives.
// With weir.keepBlobs=false, step 1 downloads every byte but stores no blob, and step 3 builds and
// verifies each blob just before it writes its file.
//
// Step 3 can fail for good: a filter driver rejects a file, or a blob expires before it is fetched.
// The intent is then marked as abandoned, and the files return to the old commit by the reverse of
// its plan. The index, the patterns and HEAD have not changed by then.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/workspace/checkout/move_head.h"
#include "platform/directory.h"

namespace weir::client {

// As WorkingTree::check_out(), for real files. It removes no untracked files.
CheckoutResult check_out(LocalRepository& repository, ObjectFetcher& fetcher,
                         const CheckoutTarget& target, const CheckoutOptions& options);

// Writes the files and the index of `tree`, the tree of `target`, into an empty working tree. The
// commit need not be stored. It writes no intent log and does not move HEAD, so after a crash the
// caller must discard the files.
CheckoutResult write_first_tree(LocalRepository& repository, ObjectFetcher& fetcher,
                                const Head& target, const git::ObjectId& tree,
                                const Selection& selection, FlushMode flush_mode);

// Stores the blobs that the target commit has at `paths`. The remote may be any Git server.
using SubmoduleBlobFetcher = absl::FunctionRef<void(std::span<const std::string> paths)>;

// Moves the files and the index of a submodule, whose current sparse state is `sparse`, from HEAD
// to `commit`. It keeps local work as check_out() does. It writes no intent log, flushes no file
// and does not move HEAD: the caller covers an interruption, after which the call may be repeated.
// If a filter driver fails on a new file, it restores the old files and throws io_failure.
void write_submodule_tree(LocalRepository& repository, Progress& progress,
                          const git::ObjectId& commit, const SparseState& sparse,
                          LeaseSupport lease_support, SubmoduleBlobFetcher fetch_blobs);

// Does nothing unless an intent log exists. The caller holds the workspace lock.
void complete_interrupted_checkout(LocalRepository& repository, ObjectFetcher& fetcher);

}  // namespace weir::client
