# Review of the cluster's promises

A model that had not written the code read docs/operators, docs/guarantees.md and the server, and no journal entry. It asked of each
deletion who had checked the copy that remains, and of each comparison of positions whether both are from one history. It did not
read the S3 client or the admission of stalled requests, and made no random fault run.

## Pass 1

Nine faults were reproduced: 5 losses, 2 wrong answers, 1 leak and 1 outage. Six more were only read.

| # | Harm | Reproduced | Test |
|---|---|---|---|
| 1 | Loss | A voter has a push's log entry but not its segment when the quorum is lost. After `recover`, which names no problem, the whole repository answers 503, although every earlier push is intact on the disk | `test_recovery.py` |
| 2 | Loss | After a recovery, a former voter is added as the runbook says, because it "may hold the only copy of a file". It deletes that copy within seconds if a lost entry had merged it | `test_recovery.py` |
| 3 | Loss | `object-store disable` deletes an intact object for a cached copy that nobody has read | `test_checked_copies.py` |
| 4 | Loss | `weir push` leaves out a large file whose stored copy is damaged, unless the voter has noticed, and is acknowledged | `test_checked_copies.py` |
| 5 | Loss | With one lost object, no snapshot is complete. `backup create --keep` during a store outage then removes the last one that can be restored | `test_backup_directory.py` |
| 6 | Wrong answer | After an undeclared rollback, an edge that was ahead lists a ref and says "not our ref" for its value | `test_recovery.py` |
| 7 | Wrong answer | `backup verify` says "Intact" with a flipped bit in a manifest. Other bits make `create --keep` fail | `test_backup_directory.py` |
| 8 | Leak | A backup into an existing empty directory, such as a mount point, is readable by every user | `test_backup_directory.py` |
| 9 | Outage | With one lost object, `member add` waits with no message; the test ended it after 40 s | `test_checked_copies.py` |

| # | Harm | Only read |
|---|---|---|
| 10 | Loss | A push compares a duplicate with the object cache, which can hide damage on the disk. An attempt with a whole blob did not reproduce it |
| 11 | Loss | `member remove` counts the remaining voters' files without reading them. The fault model counts silent damage as a lost voter |
| 12 | Loss | A push may be deduplicated against a block in a voter's cache after the store has lost the object unnoticed. The fault model names that |
| 13 | Outage | "Repair a lost object" cannot bring a lost commit, since Git never sends one that a ref reaches |
| 14 | Outage | A new voter copies nothing of a segment that has one lost entry |
| 15 | Outage | A copy of `files/` and `snapshots/` can be verified and restored, but `backup create` refuses it |

### What fixed each

Each fix has a test in the file named above, or in `test_checked_copies.py` (10, 11, 13) and `test_backup_directory.py` (15), that failed
on the build before it. Finding 13 needed no code.

| # | Fix | Rejected |
|---|---|---|
| 1 | A voter's stored state does not pass a catalog that it has yet to open, so `recover` replays through a complete one. It names the absent segments, and `--drop-absent-segments` takes that repository's records from there | Rolling back without being asked: a former voter may still bring the segment. Rolling back the whole log: it would also undo other repositories and revocations |
| 2 | A voter with free space keeps files of unknown origin while it misses a segment | Reading from those files: their entries are at other positions, and no catalog names them. The bytes survive, but no command uses them yet |
| 3 | The leader reads its copy before it releases the object | |
| 4 | `missing` reads the voter's own copies for up to 5 s | Reading the store too: an outage would ask a partial clone for files that it does not have |
| 5 | `--keep` ranks snapshots as complete, lacking entries or lacking files, and keeps the newest of each better rank | |
| 6 | A log goes back only while a majority is down. An edge treats a snapshot in which a majority has restarted as another history | |
| 7 | Manifests have a checksum. A damaged one is named and skipped, and stops pruning, since its files are unknown | |
| 8 | `files/` and `snapshots/` get mode 700 | Changing the mode of the operator's directory |
| 9 | Three failed passes of repair in a row end the command with their cause | A timeout: a large copy takes hours |
| 10 | The push reads the stored entry before the comparison. Blobs are not cached, which is why the first attempt passed; a tree reproduces the loss | |
| 11 | A removal that leaves one voter first reads all of its files. With two or more left, a loss needs damage on each voter of their majority | Reading on every removal: 40 TB for each voter, for no case outside the fault model |
| 12 | Fixed later by the rejected option ([checked-copies.md](checked-copies.md#the-admitted-limits)) | Bypassing the cache: every edit of an evicted file would read the whole file from the store again |
| 13 | Git omits only what it can reach from a ref's value that it has, so a repository with that one commit sends it. A commit that is itself a ref's value still needs a backup | |
| 14 | Fixed later by the rejected option, with a mark on the disk | Storing the file with holes: the mark of damage is in memory, so after a restart the holes would count as a copy |
| 15 | A directory with an intact manifest counts as a backup | |

The watch checker now excuses an expiry only while the stream has no position that must be from after the recovery. The simulation
ends with one check of the writer, and expects exactly one token for each key prefix.

The fault `store-hung` failed on an unchanged build: an edge answered all 800 fetches, probably from its cache, so none waited. That failure
has the same summary as the detection of `keep-stalled-slots`. The fault now repeats with new files until the fetches wait.

### Admitted limits

| Limit | Judgement |
|---|---|
| A push that only refers to a lost file is accepted | It stayed, since every commit on that branch refers to the file. A push that adds a path for it is now refused |
| An edge after an undeclared rollback | A fault (6): the edge has the evidence |
| Backups of earlier releases were never restored | No fault: those of 0.1.0 and 0.2.0 are verified, restored and continued |
| Every runbook is a test | Not at the review; the table below has today's tests. "A lost quorum" lacked the choice of the furthest voter, the restore of step 5 and the token check, and its step 7 was tested only with one voter and no traffic. Nothing followed the replacement of the authority in security.md, or added voters after `--allow-damage` |

### Runbooks and their tests

All run under pushes and reads. Each recovery has an edge and a voter that were ahead.

| Manual | Procedures | Test |
|---|---|---|
| operations.md | Set-up, members, restart, reboot, a lost disk, a lost quorum (steps 1 to 7), a second recovery, absent segments, disk images, a full disk | `test_runbooks.py` |
| | Upgrade | `test_upgrade.py` |
| security.md | Replace the authority | `test_runbooks.py` |
| backup.md | Create, verify, copy, restore, interruptions, repair, voters after `--allow-damage` | `test_data_runbooks.py` |
| retention.md, security.md | Shorten the period, remove pins, erase | `test_data_runbooks.py` |
| object-store.md | On, off, another bucket, credentials, a lost object, clones | `test_store_runbooks.py` |
| edges.md | Add, restart, remove | `test_edge_runbooks.py` |
| migration.md | Import, convert, keep the LFS server; it runs the page's own commands | `test_migration_runbook.py` |

### Changes to existing fault tests since release 0.2.0

| Change | Judgement |
|---|---|
| The workload's `unlock --all --force` | As strict. `--all` names only the caller's locks, and `--force` overrides the new check for unsubmitted edits. Releasing another owner's lock would show as a violation |
| The watch checker allows expiry at a recovery | **Weaker.** A stream that merely overlaps a recovery skips the expiry check, even if it began during the fault in the new history and expired much later |
| `writers/` is ignored by the simulation's last check | **Weaker than it need be.** It accepts any number of leaked tokens |
| `writers/` is no write for `StoreProxy` | As strict for segments. Token writes still fail while the store is down |
| `VolatileDisk` moves unsynced content at a rename | As strict: the destination stays volatile |
| `store-down` is no longer an outage | Stricter: it excuses no cut response |
| `outage_timeout=1s` in the store-down test | As strict: the assertions are the same, and the default has its own tests |
| The multipart test fails six attempts | As strict: it still forces an abort, and counts writes exactly |

## Pass 2

Another model that had not written the code read the changes since pass 1, ran the fault checker with new seeds, and wrote its own
checks. One fault was reproduced: 1 loss, and no wrong answer, leak or outage.

| Harm | Reproduced | Fix | Test |
|---|---|---|---|
| Loss | The second of two snapshots has an absent or damaged file, and the cluster cannot supply it. `backup create --keep` takes that snapshot as complete, from its manifest, and removes the only one that can be restored | While a repository's newer snapshots are incomplete, pruning reads the files of the older ones that the new one does not share | `test_backup_directory.py`; its four cases failed on the build before |

| Checked | Result |
|---|---|
| Seven runs of the fault checker with 3 or 5 voters: 67 faults, 300,000 operations | No violation by the cluster. Two runs failed for the reasons below |
| Large pushes with offset deltas, ref deltas and `weir push`, while voters are killed; truncated, damaged and abandoned ones; during garbage collection and the loss of disks; as the repair of lost blobs | Each acknowledged push cloned and passed `git fsck`. Refused ones left no file |
| Five kinds of workspace, synced across random moves, copies and swaps of directories | Equal to stock Git's checkout |
| 24 watchers with six sets of patterns, while nodes are paused and killed, with pushes of 1,200 refs | Each got exactly its changes |
| Reachability after each of 240 random steps: ref changes, collections and restarts | Equal to `git rev-list` |
| `--drop-absent-segments` after a deletion, a reuse of the name, and the rewrite of an evicted segment | Nothing else was lost or revived |
| The checks of locks and paths, SHA-1 detection, format level 1 | Only read. No fault |

Two failures of the checker remained open; pass 3 has both. The machine was shared, with load averages of up to 300 on 32 cores.

- `store-hung` failed once with all 4,000 fetches of its five attempts answered correctly. In two such attempts of other runs, no file on
  any node had the blob, so it probably came from a voter's recent blocks in memory. What had read it is unknown.
- One workspace had a `.git` that was no repository for 67 s, which the checker reported as 147 violations. The record has no other. The
  workload's `remove_clone`, which is not recorded and ignores errors, probably left it. 180 further removals did not reproduce that.

| Changed test | Judgement |
|---|---|
| `store-hung` repeats | **Weaker**, and now tightened: an attempt whose fetches failed at once counted as answered by a cache. `keep-stalled-slots` is still detected, by the ref read that stops |
| The watch checker's expiry at a recovery | As strict. It excuses only a stream with no position that must be from the new history |
| The simulation's count of writer tokens | As strict |

## Pass 3

A third model that had not written the code ran the fault checker with new seeds, and tested what pass 2 had only read or had changed.
It had about 20 minutes. Five faults were reproduced: 1 loss, 4 wrong answers, and no leak or outage. So this pass was not clean, and
nobody else has reviewed its fixes. Each test failed on the build before its fix.

| # | Harm | Reproduced | Test |
|---|---|---|---|
| 1 | Wrong answer | A lock's owner pushes two versions to two branches. Once the newer one is merged, another user can replace it with the older one | `test_lock_routes.py` |
| 2 | Wrong answer | The owner merges two versions and keeps one. Another user can push the discarded one to the trunk, and is refused the kept one | The same |
| 3 | Wrong answer | The owner drops a version with a force-push. Another user can push it to the trunk | The same |
| 4 | Wrong answer | The owner has an unmerged edit, and pushes a branch that only merges the trunk, or is behind it. After the unlock, another user gets the lock without that edit | The same |
| 5 | Loss | A run repairs an earlier, incomplete snapshot, and itself lacks a newer entry. `--keep` removes the earlier one, the only one that can be restored without `--allow-damage`. No intact object is lost | `test_backup_directory.py` |

| # | Fix | Cost |
|---|---|---|
| 1 to 3 | The owner's latest version is what the newest push that adds or drops an edit left on its branch. "From the trunk" is judged by the trunk at the time of that push | If the owner resets an old branch that had an edit, that counts as the latest push. Others are then refused an unmerged version on another branch, until the owner merges it or pushes another edit |
| 4 | A branch is recorded only if it gains a commit that edits the file and that the trunk lacks | The owner's push of a locked file walks its commits once more |
| 5 | Only the files decide whether a snapshot is complete | `backup list` reads no files, and still shows such a snapshot as incomplete |

| Checked | Result |
|---|---|
| Six runs of the fault checker with 3 or 5 voters, 66 faults, among them every default one and every one of the store | No violation. At load averages near 200 on 32 cores, a push took up to 10.7 s to be seen on a healthy node; the target is 5 s |
| 3,000 random steps of two users: pushes of up to three refs, merges, force-pushes, tags, and refs outside `refs/heads` | No new commit passed a lock or `max-file-size`, and the trunk never had a path that is not portable. This model did not judge which existing version a branch may take, so it missed 1 to 3 |
| Submits that delete, rename or replace a directory in which a locked file has since been added | The file stayed |
| The existing tests of upgrades from both releases, of format level 1, and of two contents under one id | They pass. The SHA-1 detector's call sites were only read: no pair of colliding Git objects is public |

### The two failures of the checker

**The `.git` that was no repository** came from the workload, and no data was at risk. Detached maintenance starts 5 s after a sync, and
creates files in `.git`. In the record, a sync ended at 359.6 s and the first failure began at 364.9 s. With the maintenance process and
the removal both slowed, 1 of 6 removals left `.git/objects/info/weir-leases`, which the workload takes for a clone. Two earlier attempts,
on ext4 and not tmpfs, left nothing. The workload now repeats a removal until nothing is left, and fails if that never happens. A user's
`rm -rf` can meet the same race, and then reports it.

**`store-hung`** shared its repository with the workload. In one attempt whose fetches did not wait, the voter had read 5 MiB from the
store since the push. Compaction, or a read of a neighbouring blob, probably cached the block; which one is unknown. The fault now has a
repository of its own and one attempt, and reads and pushes a ref in both repositories. It passed 5 times of 5 with seed 90212, and
detects `keep-stalled-slots`. Nobody else has checked these two changes.

| Changed test | Judgement |
|---|---|
| Pass 2's check of `store-hung` for fetches that fail at once | Stricter: it only adds an assertion. The single attempt now implies it |

## Pass 4

A fourth model that had not written the code read the operators' pages, the guarantees and the server, and no journal entry until it had
run its checks. Fifteen faults were reproduced: 3 losses, 7 wrong answers, no leak, 3 outages and 2 others. So this pass was not clean, and
nobody else has reviewed its fixes. Each fix in code has a test that failed on the build before it. None of the faults showed in a random run.

| # | Harm | Reproduced | Test |
|---|---|---|---|
| 1 | Loss | Two snapshots both lack entries. `--keep` removes the older, which has the only intact copy of an object whose merged segment has since been damaged | `test_backup_directory.py` |
| 2 | Loss | With a cluster below format level 3, `--keep` removes the snapshots of another such cluster | The same |
| 3 | Loss | A lost object is pushed again, as the runbook says. The versions that are deltas against it stay unreadable, although the cluster has every byte | `test_checked_copies.py` |
| 4 | Wrong answer | An unmerged edit loses its protection if the owner pushes a copy of the branch and deletes it, or pushes an older version elsewhere | `test_lock_routes.py` |
| 5 | Wrong answer | Another user merges the trunk into the owner's branch, and replaces the latest version with an older, submitted one | The same |
| 6 | Wrong answer | Another user merges the owner's branch into the trunk, and discards the edit | The same |
| 7 | Wrong answer | The owner discards an edit in a merge of the trunk. Another user can still land it | The same |
| 8 | Wrong answer | `-o unlock` releases the lock of a file that only a merged commit of the trunk edits | The same |
| 9 | Wrong answer | With no `main` or `master`, the status names a default branch that is not protected, and to which no rule for `HEAD` applies | `test_protected_refs.py` |
| 10 | Wrong answer | A backup leaves out intact bytes of a restored copy, and calls them lost, if the original has lost them in the same segment | `test_backup_directory.py` |
| 11 | Outage | "Repair a lost object" is refused while another user holds any lock | `test_checked_copies.py` |
| 12 | Outage | Damage in an entry that garbage collection has deleted fails every backup until `gc --erase` | The same |
| 13 | Outage | After 256 further pushes by a lock's owner, others cannot merge the owner's latest version. Fixed later, with [new rules](locks.md#the-rules) | `test_lock_routes.py` |
| 14 | Other | `backup list` shows a repaired snapshot as incomplete. Fixed later | `test_backup_directory.py` |
| 15 | Other | A restore replaces the rules of an empty repository. backup.md now says so | |

Two more were only read. A submit of an older version has a later commit time, which let it supersede a newer unmerged edit; it was then
reproduced, and fixed with 4. One lost manifest probably fails each cycle that marks chunks, until it is pushed again; that is not fixed.

| # | Fix | Rejected, or cost |
|---|---|---|
| 1 | `--keep` lists the ids that the new snapshot cannot read, deltas included, and keeps the snapshots whose other segments have one | Keeping every snapshot since the last complete one: an object that is lost for good would make the backup grow without bound. That still happens while a whole segment is unreachable |
| 2 | The id zero matches no history | `--keep` removes nothing below level 3 |
| 3 | The rewrite of the damaged segment applies the deltas to the base's new copy | Doing that on every read: pack assembly copies stored deltas. So those versions return with the rewrite, not with the push |
| 4 | From level 3 a path has up to 16 recorded branches. One is dropped when it is deleted, when its edit reaches the trunk, or when the owner pushes an independent edit | Never dropping one: commit times, and not the owner's last push, would choose between independent edits |
| 5, 6 | A branch that has or gains the latest version, pushed under the current lock and unmerged, must end at it | A push reads the unmerged commits that it gains, in the directories with locks |
| 7 | A later push that replaces the latest version without an edit makes its result the latest | |
| 8 | Only commits that the branch gains and the trunk lacks release a lock | |
| 9 | The status says that the default branch is not set, and each push warns. The first branch by name still serves clones and locks until then. Later, `HEAD` was made to restrict every branch meanwhile: protecting only the first by name would let a new branch `a` unprotect the trunk, and an import only moves forward or has `-o import` | Making the first pushed branch the default was built first. It failed 25 of 962 tests, which push a temporary branch before `main` as a stepwise import does: that branch became the protected default |
| 10 | A segment with a problem is sent again from the next repository that has it | |
| 11 | The runbook's commit has the files below a new directory | |
| 12 | A segment that has deleted entries and known damage is rewritten | If a live entry is lost too, the attempt fails and is repeated with backoff |

| Checked | Result |
|---|---|
| The fault checker on the reviewed build, seed 94101: 23 faults, 53,600 events | No violation by the cluster. The 24th fault failed because of the harness; see below |
| The same seed with the fixes, and 5 voters with seed 94102: 45 and 19 faults, 107,000 events | No violation. The first had every default fault and every one of the store |
| With the fixes, 1,080 random steps of an owner and a user who merges with every strategy | No merge without conflicts or options was refused as discarding, and none replaced the latest version |
| Repair of a lost manifest and a lost tree; backup and restore through an edge; a wrong key prefix on every voter, then the right one; the store turned off while a voter is down or a repository is deleted; an erasure while a voter is down | Right |

### The upgrade from release 0.2.0

Three voters and two edges of 0.2.0 ran the fault checker's whole workload with clients of 0.2.0: the object store, mounts, host stores and
transfer between hosts. They were upgraded by the changelog, one node at a time, with 16 faults while the cluster was at level 2: power losses
of one node and all, empty, old, full and damaged disks, partitions, pauses, a failing store, and a backup with its restore. The clients
followed, with `weir daemon stop` and `weir mount`, and then more faults and a recovery. SIGTERM and a start stood for `systemctl`, and steps 1
and 2 had nothing to change.

| Target | Faults | Events | Violations | Longest time until a healthy node served a push |
|---|---|---|---|---|
| The reviewed build | 22 | 34,076 | None | 1.0 s |
| With the fixes | 22 | 37,647 | None | 1.4 s |

The level stayed at 2 until the last edge restarted. A snapshot by the old `weir` and one by the new, in one directory, were verified and
restored. The status shows the version 0.2.0 for old and new nodes alike until the release sets its number.

### Changed fault tests

| Change | Judgement |
|---|---|
| `store-hung` has its own repository | Stricter in its single attempt, and it still detects `keep-stalled-slots`. **Weaker** in two ways, now tightened: its push was no longer recorded, so `expired` for its blob passed the checker, and no audit read its files. Its objects also stayed in the store, so a later `cloned-cluster` timed out on a correct build. The fault now clones and erases the repository |
| The workload repeats the removal of a workspace | As strict. No check changed, and a removal that never ends is a failed assertion |

## Pass 5

Another model read the operators' pages, locks.md, the guarantees, and the server's push checks, locks, maintenance, backups and eviction, and
no journal entry. Reading and probing took about 12 minutes. It did not read the replicated log, and followed only the runbooks for
backups, lost objects and erasure. **The pass is not clean:** 0 losses, 9 wrong answers, 0 leaks and 2 outages, all reproduced. Number 8 was found
while fixing 6 and 7. The fixes are unreviewed.

| # | Harm | Reproduced | Test |
|---|---|---|---|
| 1 | Wrong answer | Another user's merge discards the owner's unmerged edit once its push is older than the retention period or the owner's last 256 | `test_lock_routes.py` |
| 2 | Wrong answer | The same after the owner has force-pushed a scratch copy, or submitted an older version | The same |
| 3 | Wrong answer | The same in the first push of a branch | The same |
| 4 | Wrong answer | A copy of a branch with more than 16 commits is not recorded. After a rename its edit is unprotected, and `-o unlock` releases nothing | The same |
| 5 | Wrong answer | The owner tries another version, merges it and keeps the first, which is then unprotected | The same |
| 6 | Wrong answer | A workspace that is behind the trunk gets the lock, if a merge discarded its version for one with an earlier commit time | The same |
| 7 | Wrong answer | The same if a merge restored an earlier version | The same |
| 8 | Wrong answer | The same if the trunk reverted the file to the version of the first side of an unpushed merge | The same |
| 9 | Wrong answer | A backup names only a damaged base, which may be dead and in no clone, and not the live versions that are lost with it | `test_checked_copies.py` |
| 10 | Outage | One lost manifest fails a cycle that marks chunks, and each later one. Nothing expires, and no secret can be erased | The same |
| 11 | Outage | A lost commit or tree that the history index lacks does the same. It still does while a root reaches it, since what it reaches is unknown. The status now shows it | The same |

| # | Fix | Rejected, or cost |
|---|---|---|
| 1, 2 | The rule against discarding read only the audit log, and passed when that had no answer. It now also protects the tips of the recorded edit branches, which do not expire and outlast the lock | Exempting a tip that another recorded tip continues was built first. In random steps it refused plain merges of the newer branch once anybody had pushed to the older one. A gained edit that the tip lacks now exempts it |
| 3 | A new branch is checked as an update from its nearest published commit | Starting from the trunk: each topic of a release branch would read that branch's commits |
| 4 | The owner's edits were a by-product of an inexact set of new commits. A new branch with unmerged, stored commits is now compared with the trunk | One comparison of the directories that have locks |
| 5 | A branch is recorded if its version differs from its old value or from the trunk | |
| 6 to 8 | A grant starts from the version at the branch's tip, not from the edit with the latest time. Only an edit that the branch lacks supersedes it. Each side of an unpushed merge is compared | A workspace whose own merge discarded the trunk's version must merge again once the trunk moves |
| 9 | The report includes the deltas that need a lost entry | It still names only 20 entries of a segment |
| 10 | The cycle deletes objects, keeps every chunk, and then reports the error | A dead large file keeps its chunks until the repair |

| Checked | Result |
|---|---|
| The fault checker on the reviewed build: seed 95101 with the store, 13 faults; seed 95102 with 5 voters, all 37 default faults; 104,000 events | No violation |
| With the fixes, seed 95103 with the store: 12 faults | No violation |
| With the fixes, 1,800 random steps of an owner who edits, copies, rewinds and submits, and a user who merges and locks | No push discarded the newest unmerged version, and no lock was granted without it. Two first expectations were too strict, and were narrowed: a plain merge is refused if it gains an earlier discard, and a replayed older version can make a lock wait for a merge |
| `portable-paths` with four shapes of merges; repair of a delta base in the store, of a tree base, of two bases and of a manifest; locks and expired objects after a restore | Right |
| The changes to the fault tests since pass 4 | They only add checks |

The test of the runbook for a secret failed once, and then in 2 of 12 runs on the reviewed build: exactly those in which its `weir clone` chose
the edge, which leases a planned segment for 6 minutes, as documented. It now clones with stock Git, and has the same checks. That change is unreviewed.

## Pass 6

Another model read the operators' pages, locks.md, submit.md, the guarantees, and no journal entry. In the server it read the replicated log, the
caches of history plans and tree slices, admission, the pipelined push, and every change since 42a83d2. Reading and probing took about 20 minutes.
It followed only the runbooks for old voters, a lost disk and a lost object, and made no random fault run. **The pass is not clean:** 1 loss,
4 wrong answers, 0 leaks and 7 outages, all reproduced. Ten are fixed, and the fixes are unreviewed.

| # | Harm | Reproduced | Test |
|---|---|---|---|
| 1 | Loss | After a recovery, new voters get the names of the lost ones, as step 6 allows. The old voters return, reach the recovered one, find their names in its membership, and acknowledge a ref update that the recovered cluster lacks | `test_recovery.py` |
| 2 | Wrong answer | Garbage collection deletes one commit of a segment with 10,000 commits and trees, which frees too little for a rewrite. A `weir clone` of 50,000 objects then fails with `expired`, on any node that has not cached that segment's runs | `test_dead_entries.py` |
| 3 | Wrong answer | An edit branch gets its own lock scope. Another user edits the file there, and pushes it to the trunk past the lock. The same held after the rule's removal | `test_lock_routes.py` |
| 4 | Wrong answer | With no default branch, the trunk is the first branch by name. Another user creates an earlier name, and merges it over the locked file | The same |
| 5 | Wrong answer | With no default branch, any writer creates `main`, and can then delete the protected trunk | `test_security.py` |
| 6 | Outage | A voter returns with a disk image from before a recovery. It compares its Raft position with those of the new history, takes itself for the most advanced, and never becomes ready | `test_recovery.py` |
| 7 | Outage | A fetch or sync of a new version fails if the version that the client has is lost on the server | `test_dead_entries.py` |
| 8 | Outage | A fetch fails if a lost entry lies between two that it needs, or between the links of a delta chain | The same |
| 9 | Outage | After the repair of a tree, cached runs still name the lost entry, until the segment can be rewritten | The same |
| 10 | Outage | After "go on with the old cluster", an edge that had followed the recovered one refuses reads. The runbook omitted it | `test_recovery.py` |
| 11 | Outage | `weir sync` fails if the workspace's own tree is lost on the server, although the target's is intact. Fixed in pass 7 | `test_dead_entries.py` |
| 12 | Outage, **open** | An edit branch that was merged, or merged and deleted, counts again when somebody pushes an unlocked edit to its name. That blocks locks until it is merged or deleted again | |

Each test failed on the build before its fix, except that of 10, which changed only the page.

| # | Fix | Rejected, or cost |
|---|---|---|
| 1, 6 | A voter with a log of an earlier history stops, unless it is listed with its own addresses and is not trusted. That one is always replaced, and never starts by its position | Stopping every such voter is simpler, but one old image would need an operator. It still does if the others have no quorum |
| 2, 9 | Runs leave out deleted entries, and their cache key counts those | A segment is cut again after each sweep that deletes from it |
| 3 | Edit branches of another scope are ignored, and erased when a scope's rule is removed | Erasing when the rule is set would miss the rules that exist |
| 4 | Such a repository grants no lock | Locks from before its first branch, or from an earlier release, stay exposed until the default is set. Refusing in an empty repository too failed 8 tests that lock there |
| 5 | Only an administrator may create `main` or `master` beside protected branches | |
| 7 | A read that only saves work may fail for any unreadable bytes, not only in an outage | The file is sent whole |
| 8 | A failed read is bisected, and only a needed entry fails it | |
| 11 | None | Treating an unreadable base as empty would make the items of a slice depend on the node. The client would have to plan again without a base |
| 12 | None | It needs the commit in each record, which is a change of format. The error is on the side of refusal |

| Only read | Harm |
|---|---|
| A request that waits for memory does not notice that its client has left, for up to 2 minutes | Slowness |
| A lost commit that the history index lacks fails each merge of segments in its repository | Slowness |
| One submit that reads a lost tree fails the others of its batch, which can be repeated | Outage |

| Checked | Result |
|---|---|
| Pipelined pushes with duplicates across batches and ref deltas before their bases, then collection and erasure | Right on a voter and an edge |
| Five kinds of clone by Git and `weir`, syncs, hydration and backups, with collected commits and tags in live segments, before and after restarts and a revival | Right, with the fixes |
| The log's appends, barriers and snapshots; the order and displacement of queued requests; keepalives; the reads of the store for a push | Only read. No fault |

| Test changed since 42a83d2 | Judgement |
|---|---|
| A merge that discards the owner's version, after the edit branch is deleted | Stricter: it is refused until the unlock |
| The status of a member of another history | Stricter: the old checks remain, and pushes must be refused |
| The warning for a repository with no default branch | Stricter |
| `default_branch="main"` in the tests of edges, the store and full disks | As strict: they can still delete their branches |
| The token checker, the pin client and `delete-without-revocation` | As strict: the same values and the same defect |
| The clone with stock Git in the runbook for a secret (pass 5) | Not reviewed |

## Pass 7

Another model read the guarantees, the pages on retention, limits, edges, backups and the object store, the runbooks for recovery, and no journal entry. In the server it read
the paths that a size threshold selects, garbage collection, the object and history indexes, admission, the fence, and every change since 828f846. Reading and probing
took about 15 minutes. It made no random fault run, and only read the paths for high load and for eviction. **The pass is not clean:** 2 losses, 2 wrong answers, 0 leaks,
2 outages and 1 slowness, all reproduced. Five are fixed here, and the fixes are unreviewed.

| # | Harm | Reproduced | Test |
|---|---|---|---|
| 1 | Loss | One image is recovered twice. The voters of the first recovery return with their etcd data and reach the second. Both count one recovery, so they form a quorum and acknowledge a ref update that the recovered cluster lacks | `test_recovery.py` |
| 2 | Loss | The node in the URL dies during `weir push`, which then lands on another cluster at a remembered address, and is acknowledged. Only responses with refs were checked for their history | `test_moved_names.py`. Another review found it too, and 97e1a14 fixed it |
| 3 | Wrong answer | A declared clone runs at an address that a workspace remembers. It has the original's first history id and one more recovery, so the workspace takes its older refs while the original runs | `test_recovery.py` |
| 4 | Wrong answer, **open** | A recovered voter is imaged before the others are added. It reboots from that image while they are unreachable, starts alone, and serves an old ref | |
| 5 | Outage | One lost annotated tag fails a clone by Git of a branch that it does not point into, since the server reads every tag for `include-tag` | `test_dead_entries.py` |
| 6 | Outage | A lost commit or tree on one branch, which the history index lacks, fails every submit to another branch | The same |
| 7 | Slowness | A lost commit, tree or tag stops all merges of segments in its repository. Pass 6 had read this for commits | The same |

Fault 11 of pass 6 is fixed too, and is not counted. Its kind also failed `git pull` and tree slices. Each test failed on the build before its fix; for 1 and 7 that was the probe from which the test was made.

| # | Fix | Rejected, or cost |
|---|---|---|
| 1 | A trusted voter stops if an active voter of its cluster has a quorum in another etcd cluster, after as many recoveries | The history id of the state would not do: a replaced member has a quorum before its snapshot arrives. With fewer recoveries the other may be one old image, which must stop nobody, so the fault model names that case |
| 3 | A recovery at a URL that the old membership lacks gets a first history id of its own | A workspace follows such a recovery only through the node in its URL. Clones that exist keep the original's id |
| 4 | None. The fault model and the runbook name it | Waiting for the configured voters would stop every recovered voter at its first reboot. When the others were reachable it also started alone, but gave no old ref in 3 probes. That is a race; asking the configured voters first would narrow it |
| 5, 7 | Background indexing skips unreadable commits and tags. An unreadable tree leaves its commit without a change list | That commit is served from its trees until the index file is deleted |
| 6 | An unprotected branch with an unreadable commit reaches nothing, until a later query can read it | A protected one still fails submits, since ignoring it would let its commits land |
| 11 | The server plans again without the base, or sends stored entries | A checkout plan then lists the whole target. A slice that one node planned from its cache still fails on a node that must read the lost base |

| Only read | Harm |
|---|---|
| As 1, with an image that predates two recoveries. The fault model and the runbook name it | Loss |
| A clone uses no checkpoint if its newest want is on a branch of under 512 commits, such as an orphan branch | Slowness |
| Removing a lock scope now erases edit branches at format level 3, with no new level. Voters from before and after 638b2b5 would diverge; no release has level 3 | Wrong answer, between unreleased builds |

| Checked | Result |
|---|---|
| 6,000 commits with wide changes and renames, through three force-pushes with sweeps and revivals, merges, erasure and restarts: three kinds of clone by `weir`, one by Git, and syncs, from a voter and an edge | Right |
| The base of a tree slice expires after the plan; segments are merged and erased after the plan; a shallow commit outside the haves | Right |
| The table of first history ids | Written only by a recovery, which raises the level to 3 |
| Tests changed since 828f846: `revocation-in-partition`, `pinned-deletion`, and those of recovery, locks and checked copies | None is weaker. The first two now need a real refusal and a real expiry |
