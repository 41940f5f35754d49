# Another spelling of a locked name passes the lock

**Known from the journal**, and reproduced by a model that had not written the code. Another user pushed `Villain.psd` past a lock on the new file `villain.psd`. And a workspace that had not synced was granted `villain.psd` although the trunk had `Villain.psd`.

**Cause.** Pushes were checked byte for byte, and grants only against the workspace's tree.

**Fix.** A branch may not gain a file whose folded path is that of someone else's lock, unless the branch or the trunk has one of the two already: repositories do hold files that differ only in case, and a rename is
judged by the other rules. The net change counts, so a commit from before the lock is caught when it is merged. From format level 4 on the fence matches folded paths, which covers a lock that is granted between the check and the commit; that race
has no test. A grant also compares with the trunk and the own branch, before and after it is logged.

**Not covered.** Tags, other topic branches at a grant, and another spelling of only a directory of the name. Locks of format level 1 have no folded path.

**Cost.** One more seek for each changed path. A second diff runs only if that finds another spelling: the first version always ran it, and failed the bounds of `test_request_cost.py`.

**Tests:** `lock-on-new-file-misses-other-spelling`, `lock-accepts-other-spelling-of-newer-file.sh`, `test_lock_routes.py`.
