# An unlocking submit ignores an edit on a branch with no upstream

**Found by** a model that had not written the code, testing the clients. The user held a file's lock on main and in the scope `release`, and had an unpushed edit on a branch made by `git switch -c` on release. `submit --unlock` on release released that lock with no warning.

**Cause.** The [exception for another scope](unlocking-push-counts-unrelated-branches.md) used `find_upstream`, which falls back to the branch's own name. That name is in the default scope, so main's lock was taken to cover the edit.

**Fix.** The exception needs `branch.NAME.merge`, or a remote-tracking ref of the same name. Only then is the branch known to go to a ref of that scope. The other callers of `find_upstream` choose what to fetch or submit, where the fallback is right.

**Rejected.** Inferring the scope from the fork point: it is ambiguous while the two branches share commits, and after a merge.

**Cost.** An edit on a never-pushed branch off main now refuses an unlock of the same file on release too. `git branch -u origin/main` ends that.

**Test:** `unlock-ignores-release-branch-without-upstream.sh`.

## A remote branch of the same name

A model that had not written the code, testing the fixes of pushes and locks, showed that a remote-tracking ref is no proof of a push: somebody else's `hotfix` put the local one into the default scope.
Now the log of that ref needs an "update by push" entry whose value is in the log of the local branch. Ancestry would not do, since the unrelated branch may sit on a shared commit.
Requiring an upstream would refuse more: a push without `-u` is common. Without reflogs the branch is in no scope, which only refuses. It costs one Git process for such a branch.

**Tests:** `unlock-ignores-branch-with-name-of-remote-branch.sh`, and `unlock-is-refused-by-pushed-branch-without-upstream.sh` for what must still succeed.

## A reused name

A model that had not written the code, testing that fix, created a new `hotfix` at the last pushed value of an earlier one. It counted as pushed.
A push now counts only if it is not older than the first entry of the local branch's log. Entries have whole seconds, so within that second the last write of the one log is compared with the birth time of the other.
If the entry of the creation has expired, every push counts, as before. Ignoring the branch's first value was rejected, since a branch may be pushed before its first commit. The check now starts no Git process.

**Test:** `submit-unlock-ignores-new-branch-with-reused-name.sh`, which fails without the fix.
