# A power loss after a successful sync lost work that Git had written

Found by a model that had not written the code, testing the clients with power losses on ext4 and XFS.

## How it showed
Each of these followed a `weir sync` or `weir fetch` that had exited with 0.

| Lost or left empty | Why it was not synced |
|---|---|
| A committed file of Git LFS | `.git/lfs` was not covered, and the sync removed the working tree's copy durably |
| Every packed branch and tag, after `git gc` | `packed-refs` was not covered |
| A new branch or tag | Nothing was synced without a local object |
| `HEAD` after `git checkout`, and the stash list after `git stash drop` | They were synced only together with a new loose object |
| A remote-tracking ref after a push, which failed every later fetch | A fetch was assumed to restore it, but refuses a malformed ref |
| A submodule's commit | `.git/modules` was not covered |

## Cause
`flush_git_writes` listed the files of one scenario, a new commit, and made the others depend on it. XFS makes a rename durable without the file's data, so an old, durable file can be replaced by an empty one.

## Fix
Each file has its own entry in the stamp, and is synced when its inode or ctime changes. The flush covers every worktree and submodule: refs, `packed-refs`, `HEAD`, the configuration, the shallow
boundary, the sparse patterns and the state of stopped operations. If the repository has local objects, it also covers loose objects, indexes, reflogs and Git LFS.
`core.fsync=added` ([the other entry](power-loss-after-commit.md)) overlaps with this, but covers neither Git LFS, reflogs and directories nor a user's other value.

## A first version that was changed
It identified every file by inode and ctime. A copy of a workspace then synced all its refs again, which a build agent that starts from a template does not need, and which shifted the
numbered fault points of the crash tests. Without local objects, a file is now identified by its relative path and mtime.

## Rejected
`syncfs` waits for every other process's data. Walking all of `.git` would enter mounts, other tools' data and worktrees that users keep there.

## What remains
A submodule whose `.git` is a directory in the working tree is not walked. It has the workspace's `core.fsync` once Weir has updated it.

## Cost
One `lstat` for each loose ref and, with local objects, for each object of Git LFS. A sync or fetch of a workspace without local work now syncs the refs that changed since the last one. Not measured.

## Tests
`tests/cases/client/power-loss-after-*.sh`, and `test_a_flush_covers_the_state_of_other_worktrees`.
