# A lock on a branch that tracks the trunk records no edit branch

Found by a model that had not written the code, testing the server's core.

**How it showed.** `git switch -c topic origin/main` makes main the upstream. The user pushed an edit to `topic`, locked the file there and unlocked it. Another user then got the lock at main's older version.

**Cause.** The request named only the upstream, which served both for the scope and as the workspace's own branch.

**Fix.** The request also names the current branch, unless `--branch` is given. The server's branch of that name becomes an edit branch if it is in the lock's scope, its version is newer than the trunk's, and the workspace includes that version.
The last condition excludes somebody else's branch of the same name. For the same reason the new name refuses no lock. The log entry already had a list of edit branches, so what it does is unchanged.
The amendment after a concurrent push now reads the whole list. An older client or node behaves as before.

**Rejected.** Sending the current branch instead of the upstream would move the lock of a branch that tracks `release` into the default scope.

**Test.** `lock-on-branch-that-tracks-trunk-records-no-edit-branch`, which fails without the fix.
