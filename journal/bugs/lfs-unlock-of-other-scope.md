# `git lfs unlock` released the lock of another scope

Found by a model that had not written the code, with Git LFS 3.3 on a branch that has a `lock-scope`. The command released the user's lock on main and kept that of the branch. With only the branch's lock, it found none.

## Cause

Git LFS 3.3 looks the path up without a ref, and names the ref only in the release. The search took that for the default scope, and the release ignored the ref.

## Fix

A search by path without a ref covers the default scope and the caller's own locks in the others. Git LFS accepts only one result, so several become one whose id joins theirs, as `12-15`.
The release picks the one in the scope of its ref, and refuses if there is none, naming the branch to use.

## Rejected

Releasing "the lock on the same path in the ref's scope" for a plain id. It would ignore what `--id` says, and a resent forced release would break the next owner's lock.

## Cost

`git lfs unlock --id` must run on a branch of the lock's scope: the server cannot tell it from the end of a search by path.

Test: `tests/cases/connectors/lfs-unlock-releases-lock-of-other-scope.sh`.
