# File times

## Problem
`git status` must be clean after a sync without reading the files. Git compares times in whole seconds, and
reads every file whose mtime is not in an earlier second than the index's. A checkout takes well under a
second, so with the kernel's times that is every file that it wrote.

## Options
All were reasoned about; the chosen one is tested for the three properties below.

| Option | `git status` reads nothing | An edit right after the sync is seen | `make` rebuilds | Cost |
|---|---|---|---|---|
| Kernel times | no | yes | yes | |
| Sleep until the next second | yes | yes | yes | 0.5 s on average, ten times a small sync |
| Date the index in the future | yes | **no**, if the size is equal | yes | |
| Backdate the files | yes | yes | **no**, if the last build ended in this second | |
| Touch the index from a detached process | after a second | yes | yes | A process that outlives the command |
| **Backdate if that stays after the command's start; otherwise date one second ahead** | yes | yes | yes | `make` may warn once of a future time |

The two "no" cells are wrong answers: a lost edit, and a stale binary in a loop of `weir sync; make`.

Dating ahead is safe because Git also compares the ctime. A file written in second S has mtime S+1 and
ctime S. An edit in S changes the mtime, and an edit in S+1 changes the ctime. If the second changes between
reading the clock and setting the time, the two are equal, and the time is set again.

The index is then dated after its newest entry, at most two seconds ahead. That would also make Git trust
entries that were racy in the previous index, so reading an index clears their stat data.

A clone always backdates, since a new directory has no build output. `weir.exactFileTimes` is for those who
prefer one slower `git status` to the warning.
