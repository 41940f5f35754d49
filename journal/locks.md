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

## Which changes count

The net difference between the old and the new value alone would refuse anyone who merges the main
branch while an artist holds a lock. The commits in the pack alone miss two things. A refused update's
commits are stored if another update of that push is accepted, so they could be pushed again with an empty
pack. And a force-push or a merge with `--strategy=ours` changes the file with no editing commit. So there
are two rules: commits that no ref reaches, and a net change to a version that no commit of the update introduces.

I first exempted a net change to the default branch's version, to let people reset their branches. A test
showed that it also let anyone reset the *owner's* branch and discard the edit. The exemption is gone.

## The latest edit

| Option | Against |
|---|---|
| Record the last commit of every path in the state | 2 million more records, written by every push |
| Record it only for paths that were once locked | Misses edits that were made without a lock |
| Compare with the default branch only | Misses the case that matters: an edit on a branch that is not merged yet |
| **At lock time, read the commits that any branch has and the workspace lacks** | The cost grows with unmerged work |

With 100,000 files and 20,000 unmerged commits on 4,000 branches, one lock took 0.15 to 0.26 s and 0.17 s of
server CPU, against 0.01 s with no branches; 990 locks took 0.24 s. That is 9 µs for each commit, on all cores, so
I did not move the check to the history index.

The check runs before the grant, so that a doomed request does not block others, and again afterwards on the
branches that moved meanwhile. If the second check fails, the new locks are released.

## Repeated requests

A client repeats a request after a failover, so locking one's own lock must succeed. But then every racer with
the same identity would win, such as one artist on two machines. A lock therefore records a workspace id, and
only the same workspace succeeds.
Late copies are in [repeated-requests.md](repeated-requests.md#locks).

## A lock on the wrong name

`git ls-files | weir lock --stdin` reported success for a file named `héros.psd` and left it unprotected. Git
prints such a name in quotes with octal escapes, and because a file need not exist to be locked, the quoted text
was locked. The tests had passed such names only as arguments. Quoted lines are now decoded.

## Every route to a branch

The second rule above allowed any version that *some* commit of the update introduced. Two scripts got past it: an edit
pushed to `refs/shelves/` before the lock, and a `-X theirs` merge of an older branch over the owner's edit. Refusing
every net change would stop people from merging the trunk into their own branches, and reviewers from merging the
owner's work. So a version must come from the scope's branch, or be the owner's latest. The owner's latest is read from
the audit log and is not recorded with the lock, so it also works for locks from before the upgrade.

## Scope

An edit on any branch used to block locking, so one hotfix or scratch branch blocked a file on the trunk until it was
deleted. In Perforce a `+l` lock belongs to a path in one stream, and a release stream has its own.

| Option | Against |
|---|---|
| A lock covers only its own branch | Artists on task branches would all get the same lock |
| Each protected branch is a scope | An upgrade would silently narrow existing locks |
| **One default scope, and a rule that gives a branch its own** | An administrator has to name the release branches |

For the latest edit, only the scope's branch and one's own count. That alone would drop the case that matters above: lock,
edit on a task branch, push with `-o unlock`, and the next artist edits the old version. So a push by a lock's owner
records its branch for the path. The check no longer reads all unmerged work.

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
