# Enforcing locks without reading them all

## Problem

A push must be refused if it changes a file that someone else has locked, at a cost that does not grow
with 100,000 locks. The state machine has no trees, so the check runs before the transaction, and a lock
can be granted in between. A lock should go only to a branch that has the file's latest edit.

## The check

Looking up each lock in the pushed tree costs the number of locks. Diffing the push and looking up each
changed path costs the push. The diff also skips each directory with no lock below it, which is one seek
in the sorted state, and a repository with no locks skips everything.

`bench/locks.py`, 500 alternating pushes to each of two repositories, on a shared machine: p50 8.1 ms with 1 lock
and 8.1 ms with 100,000. Locking 1,000 more paths took 39 and 40 ms.

## The race with a new lock

| Option | Against |
|---|---|
| Check again in the state machine, with all changed paths in the command | Megabytes for a large merge, and a full diff even where there are no locks |
| Retry if any lock was granted since the check | A busy repository starves its pushes |
| **Hashes of the changed files and of the skipped directories; test only the locks granted since** | |

Only the last was built. With no locks the fence is one hash, the root's. A hit repeats the check, which
then descends further and names the owner. A hash collision costs one retry.

## The rules

Review passes 3 to 5 ([review-cluster.md](review-cluster.md)) found most of their wrong answers here, and each fix added a heuristic. "Which of two
versions is newer" was answered in three ways: by commit times for a grant, by the owner's last 256 pushes in the audit log for a push, and by
sets of edits for the 16 recorded branches. The random tests of those passes had no complete oracle, so they could not show that the three agreed.

Now one relation answers it: a side *includes* a version if a three-way merge leaves its own, with one exception for squashes and replays.
[locks.md](../docs/users/locks.md#the-rules) has the rules, and `tests/support/lock_model.py` is the same by brute force.

| Option | Against |
|---|---|
| Judge only the net change of a branch | Refuses every merge of the trunk while an artist holds a lock |
| Judge only the commits in the pack | A refused update's commits can be stored and pushed again. A force-push and `-s ours` change a file with no editing commit |
| Allow any version that some gained commit made (built first) | An edit on `refs/shelves/` from before the lock, and `-X theirs` of an older branch, got past it |
| Allow any reset to the trunk's version (built first) | Anyone could reset the owner's branch |
| Record the last commit of every path | 2 million more records, written by every push |
| Count every branch for a grant (built first; 0.15 to 0.26 s with 4,000 branches) | One hotfix or scratch branch blocked a file until it was deleted |
| Store one latest version for each path | An older copy or a reset scratch branch would replace it, so each push needs the comparison anyway. Release 0.2.0 stores branch names |
| "`git log -- PATH` shows the commit that made their version" | Wrong if a merge restores an old version, and reads every commit in between |
| A merge that differs from Git's result counts as an edit | Nobody could land a topic without its stale edit of a locked file |
| **Recorded branch names, and versions compared at merge bases** | Where merge bases conflict, it may refuse a workspace that has the newest version |

The state machine only adds and removes the names that a command lists. The limit of 16 names is gone, since 17 copies of a branch evicted the
record of the original. Level 3 was in no release, and below it every command has the effect that it has in 0.2.0.

One answer still depends on bounded history. A deleted edit branch is read from its deletion in the audit log, because 0.2.0 promises that the owner's
last version can be merged "within the retention period". Storing the tip with the name would end that, and need another record format.

The source did not shrink: about 740 lines came and 720 went. The comparison reads only tips and merge bases. An owner's push with 15 edit branches
and 300 commits between them read 21,872 objects, and now reads 600.

Each comparison with an edit branch walks the commit graph down to its fork. A topic that merged 20,000 commits of the trunk, with 200 locked files that
each had an edit branch, therefore took 1.0 CPU-s (0.98 to 1.04 in three pushes, on a loaded machine), against 0.02 before. A file that only follows the trunk now
skips those comparisons: 0.01 to 0.02 CPU-s, and 2,233 objects read against 1,006. A push that itself changes many locked files still pays for each of their edit branches.

### Faults of the earlier rules

Each has a test in `test_lock_routes.py` that failed before.

| Kind | Fault |
|---|---|
| Wrong answer | Another user merges the trunk with `-s ours`. That topic got the lock with the old version, and landing it reverted the file |
| Wrong answer | Another user's merge discards an earlier part of the owner's branch |
| Wrong answer | The owner starts a branch from a release branch with an old hotfix of the file. That superseded the owner's unmerged edit |
| Wrong answer | Another user deletes the owner's branch, and creates it again with another version, which then counted as the owner's |
| Wrong answer | Deleting 16 copies of an edit branch left the original unprotected |
| Wrong answer | A later commit time gave a workspace the lock without the trunk's edit |
| Wrong answer | An edit that was pushed just before its lock was taken was not protected |
| Outage | After 256 pushes by the owner, nobody else could merge the latest version |

### What the random tests found in the new rules

The server equalled the model from the first run (later 16,391 verdicts in 60 seeds), which says nothing about the rules themselves. So `test_lock_model.py` also has two oracles that
do not use them. In random steps, others never give the trunk a version that the owner has not had. And if every edit is made under a lock, the
version written last is the only one that gets the lock, no merge by others drops it, and plain merges and rebases pass. Run on the model alone, the
second one rejected three drafts:

| Draft | Failing seeds | Fault | Change |
|---|---|---|---|
| 1 | 79 of 600 | Only an edit branch's current version was protected from a merge | Rule 3 covers the trunk and earlier versions |
| 2 | 7 of 5,000 | The owner lands an old original, and conflicting merge bases make newer work look independent | Only a version that the push makes supersedes, and never across conflicting bases |
| 3 | 4 of 6,000 | `-s ours` of a branch whose edit the trunk has as a copy | Leaving out a gained edit needs the trunk's version or the latest |
| 4 | 0 of 10,000 | | |

The oracle was weakened twice. It accepts a refusal while two branches have conflicting merge bases (5 of 2,000 seeds), and lets a topic lose
the newest version once the trunk has it. Reading found that a lock which is granted without a deleted or overridden branch must end that record,
or others could land it under the new owner.

The model has no file modes, no second scope and no concurrent requests. A change of the mode alone, or a deletion, is not recognised as squashed once the
file has changed again, which only refuses.

A grant is checked before it is logged, so that a doomed request does not block others, and again afterwards if a branch has moved. If the
second check fails, the new locks are released.

## Repeated requests

A client repeats a request after a failover, so locking one's own lock must succeed. But then every racer with
the same identity would win, such as one artist on two machines. A lock therefore records a workspace id, and
only the same workspace succeeds.
Late copies are in [repeated-requests.md](repeated-requests.md#locks).

## A lock on the wrong name

`git ls-files | weir lock --stdin` reported success for a file named `héros.psd` and left it unprotected. Git
prints such a name in quotes with octal escapes, and because a file need not exist to be locked, the quoted text
was locked. The tests had passed such names only as arguments. Quoted lines are now decoded.

## Scope

An edit on any branch used to block locking, so one hotfix or scratch branch blocked a file on the trunk until it was
deleted. In Perforce a `+l` lock belongs to a path in one stream, and a release stream has its own.

| Option | Against |
|---|---|
| A lock covers only its own branch | Artists on task branches would all get the same lock |
| Each protected branch is a scope | An upgrade would silently narrow existing locks |
| **One default scope, and a rule that gives a branch its own** | An administrator has to name the release branches |

## Spellings

`Art\Hero.psd` and `art/hero.psd` each got a lock beside `Art/Hero.psd`. Folding the key would need the same Unicode tables
on every node, or states diverge. The submitter puts the folded path into the command, and refuses a spelling that the
tree has differently, since enforcement stays byte for byte.

## Unlocking a file with an edit

`weir unlock --all` released the locks of a committed and of an uncommitted edit without a word. The server cannot see either, so the client checks.
A commit counts by its net change against the server's commits below it, and not if the upstream has the same version, because a submit with stock
Git leaves the local commit with another id. An edit on a pushed topic does not count: the check for the latest edit protects it.

`--force` already meant "break another owner's lock". A maintainer who adds it to `weir unlock 'art/*'` to pass their own edit would release everyone's.

| Option | Against |
|---|---|
| A second flag for edits | `git lfs unlock --force` covers both, so people type `--force` anyway |
| A warning that lists the broken locks | It comes after the harm |
| **One flag, refused if a command needs both meanings** | Two commands in that rare case |

The request carries the flag only if the client saw another owner's lock, and then the command lists what it broke.

## A request with no answer

No design tells a client without an answer whether its lock will be granted, so the error now says that it can be, and what ends that. The remedy had
a gap, found by reading: an unlock read the locks and then logged its number, so a delayed lock could land between the two, and the unlock
answered "not locked" for a path that was. It now logs the number before its own first. That is one more log entry for each unlock.
