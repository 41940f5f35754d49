# Three known limits of locks that were not changed

**Known from the journal.**

| Limit | Why it stays |
|---|---|
| Below format level 3 a file has one edit branch, the bucket is not fenced, and a lost object cannot be repaired | Nodes of 0.2.0 apply the same log, and would compute other states. Refusing locks during the upgrade would cost more than it saves. It ends with the upgrade |
| Removing a lock scope erases edit branches at level 3, which builds before 638b2b58 do not | That commit is an ancestor of release 0.3.0, so every release with level 3 agrees. Moving the effect to level 4 would now make 0.3.0 and 0.4.0 diverge |
| Where merge bases conflict, or a squashed deletion or change of mode is followed by another change, a lock is refused to a workspace with the newest version | The history does not say which version is newer, and a guess would grant a lock on an old one. Merging the named branch ends the refusal. No fix was tried. `conflicting-merge-bases-refuse-lock.sh` shows the first, and is expected to fail. From level 4 on the squash itself ends an edit branch, so the second needs the later change in the same push, or the workspace's own branch |
