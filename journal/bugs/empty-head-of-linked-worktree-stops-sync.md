# An empty HEAD in a linked worktree stopped the sync of the main one

Seen once in an earlier test, and reproduced by emptying `.git/worktrees/NAME/HEAD`, as a power loss can.

**How it showed.** Every sync to a branch in another worktree exited with 8, also with `--force`: "the ref file is malformed".

**Cause.** The check that no other worktree has the branch reads each HEAD, and passed that error on.

**Fix.** A malformed HEAD names no branch. Git refuses to run in that worktree, so nothing there can use one. The files of a stopped rebase or bisection still count, and other read errors still fail.

**Other places.** `weir pin` still exits with 8, since it cannot see that worktree's work. That breaks no promise: the error names the file, and the other work is pinned all the same.
In three separate runs, `weir pin`, `weir fetch` and `weir daemon renew-pins` each pinned a local branch whose remote branch was deleted; the last two warned and exited with 0. In the damaged worktree itself Git finds no repository, and a sync exits with 4 and changes nothing, also if it is nested in the main one.

**Test.** `empty-head-of-linked-worktree-stops-sync`, which fails without the fix.
