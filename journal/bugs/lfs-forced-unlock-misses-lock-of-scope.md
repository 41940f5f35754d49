# `git lfs unlock --force PATH` could not break the lock of a scope

Found by a model that had not written the code, testing the fixes of write outcomes. On a branch with a `lock-scope`, a maintainer got "no matching locks found" for another user's lock.

## Cause

Git LFS 3.3 looks the path up without a ref. Outside the default scope, that search covered only the caller's own locks.

## Fix

It covers every owner if the caller may break locks. The release still picks the lock in the scope of its ref, and still needs `--force` for another owner's lock.

Cost: a maintainer's search by path without a ref can show the lock of another scope.

Test: `tests/cases/trunk/lfs-forced-unlock-misses-lock-of-scope.sh`.
