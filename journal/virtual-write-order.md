# A mount's writes against its syncs, and damage against a torn tail

Release 0.2.0 lost 15 to 21 of 40 fsynced saves that raced a 5,000-file sync, with exit code 0. The switch was atomic inside the mount's
process, but the kernel's cached entries still led to the replaced nodes until they were invalidated, and those nodes took writes like any
unlinked file. A write that waited for its download was lost in the same way. One flipped bit in the journal silently gave an older tree.
Random fault runs had found none of this: no test wrote *during* a sync. Options without a figure were decided by reasoning.

## Ordering a write and a switch
The kernel opens files without asking, so the process cannot know which descriptors exist.

| Option | Verdict |
|---|---|
| Handle `open`, and refuse or wait while a changed file is open for writing | A round trip for each open, which is the cost that the design avoids. `--force` must not wait, so it needs a second mechanism anyway |
| Block requests from the switch until the invalidation ends | Invalidation takes the directory's lock, which a blocked `create` or `rename` holds: a deadlock. It does nothing for an old descriptor |
| Invalidate first, then switch | A look-up between the two caches the old node again |
| A write puts the replaced node back under its name | It undoes the sync for that file without a word, and a leftover process would dirty an agent's forced tree |
| **A replaced node is *superseded*, and a change of it fails with `ESTALE`** | Chosen. For a call with a path, Linux repeats the look-up and the call once, so a save lands on the new file. A write through a descriptor gets the error |

The check is the *last* step of a write, under the table's mutex, together with the change of the version stamp that the switch compares. That makes
a count of writes in flight unnecessary: a write either precedes the switch and is an edit, or follows it and fails. The price is that a write
which began first and waited for a download loses to the sync, with an error.

A store to a shared mapping has no result that a program must see, so an error alone would lose it silently. The kernel marks those writes.
They go to the superseded node's file, which gets a hard link in `lost+found`, and commands warn while that has files. A sibling such as
`level.conflict` in the tree would need no warning, but ignore rules can hide it and `--clean` deletes it.

A node with a second hard link is not superseded while that name lasts. A write through an old descriptor or entry then goes to the file of
the second name, as under Git.

Two more faults of stale entries came from reading, and lost no bytes. `rename` of a replaced name moved the new node in the process and the old
one in the kernel, which then showed old content under the new name for good. `open(O_CREAT)` of a name cached as absent failed with `EEXIST`.
Both now answer `ESTALE`: the kernel holds no reference to the node, which proves that its entry is stale.

## The command compared a file that was older than its stamp
With those fixes, random saves against a real kernel still lost one in about 9,000. The lost save was in a directory that the sync replaced by a file,
so the first guess was a rename into a detached directory. That was wrong: the workspace's journal had the rename 9 ms *before* the switch.

The process gave the command the stamp of the renamed file, and the command read the path through the mount to see whether it was edited. But the
kernel moves its cached entry only when the renaming thread runs again after the reply, and a look-up of a cached name takes no lock. So the command
read the *old* file, found it unedited, and returned the *new* file's stamp as safe to replace. An append has the same window, since the kernel
updates the size after the reply, and so do `truncate` and `chmod`. The simulation missed it because its kernel updated the cache in the same step.

| Option | Verdict |
|---|---|
| Compare the inode number and times that the command saw with the stamp | It needs a retry loop, and says nothing about cached pages |
| Invalidate each undecided path before answering | It relies on which locks the kernel takes, and needs every ancestor too |
| **With the stamp, the process names the mode and the content: a blob, a link target or a local file** | Chosen. The command reads the state directory, so no cache lies between the two. It also downloads nothing to compare a moved file |

A clean filter now costs one `git hash-object --path` process for each such file, because `--stdin-paths` would read the mount.

## Telling damage from a torn tail
| Option | Verdict |
|---|---|
| A bad record before an intact one is damage | A power loss can persist a later sector without an earlier one. It misses a bad last record and a truncation. Used only for format 1, which has nothing better |
| A "synced" record after each `fsync` | A truncation removes it too |
| **The synced size in the header, written after the `fsync`** | Chosen. It is never ahead of the disk |

At first the next periodic sync made the header durable, so that an `fsync` waited for no second flush. Then a power loss together with
damage to the last records read as a torn tail, and silently undid a save that `fsync` had confirmed. The header is now flushed
before the `fsync` returns. That costs a second flush of one sector, and only if the journal has grown.

After damage, replaying the intact records around the gap would show a tree that never existed. Refusing to mount would leave an agent with no
command that repairs it, since every command mounts first. So the files are linked into `lost+found` under the names that the records give,
and the mount starts empty with a mark that fails every command and Git until a forced sync. A snapshot used to be one record, so one bit cost every
name; now each node has its own. The damaged record itself is parsed as a hint. A test flips each bit of a small journal in both formats: every flip is
reported and keeps all content, and over 80% keep every name too. The others hit the one record that has a name.

## The simulation
The tree reaches the disk through `StateStorage` and Git objects through `TreeSource`. A core of pure steps, with I/O as returned effects, would have
turned each operation into a state machine. With two interfaces the code stays blocking, and the simulation runs other steps *inside* each I/O call
that is made without the mutex, three levels deep. It cannot produce two operations that overlap without nesting; each operation's effect is one
locked step, so that loses little. A model of the kernel caches entries and repeats calls after `ESTALE`.

Each fix was then removed in turn (`tests/fault/mutations`). A schedule has 400 steps and takes about 4 ms; the unit test runs 300.

| Mutation | First failing seed | Message |
|---|---|---|
| `write-to-superseded-node` (the first race) | 0 | An acknowledged write is lost |
| `acknowledge-late-write` (the write that waits for its download) | 1 | The same |
| `ignore-version-stamp` | 4 | The same |
| `compare-through-kernel` (in the simulation's model of the command) | 0 | The same |
| `replay-damaged-journal` | 3 | The same |
| `drop-mapped-write` | 0 | A write is not in the recovery directory |
| `rename-stale-entry` | 0 | The kernel has a stale entry |
| `create-on-stale-entry` | 0 | A call fails with `EEXIST` |
| `keep-unsynced-file` | 70 | An unedited file differs from the tree |
| `trust-unsynced-journal-name` | 6,980 | A crash is reported as damage |

The last two are bugs of release 0.2.0 that the simulation found. A forced sync kept a local file that had the right bytes without syncing it, so
a power loss after the sync could empty it. And a process that was killed between the rename of a compacted journal and the sync of its directory
left a name that the next process never made durable, so a later power loss brought back the old journal and dropped fsynced files. That one needs two
faults in a row, so it has a scripted test too. The simulation also found a new bug: the directory of a recovered mapping was named by the inode key,
and `EEXIST` was taken for "already kept". One failure was the checker's own: it missed a forced switch that was appended just before a kill.

With all fixes, 30,000 schedules passed: 1.86 million acknowledged writes, 811,000 switches, 43,000 kills, 44,000 power losses and 40,000 salvages.

## 32-bit inode numbers and offsets
Truncating the 63-bit hash is not enough. Two million files would have about 900 colliding pairs of odd 32-bit numbers, and compilers identify headers by inode.
A counter would be unique, but the generated index needs the numbers of files that have no node. So the number is the hash's low half, which is what Git
stores anyway, and a table gives the second file of a collision an even number. Old indexes stay valid, and Git reads that one file once. Offsets are 31-bit
hashes, and a directory remembers the names that a collision has displaced.

`rename` now updates ctime, as ext4 does. Release 0.2.0 kept it on purpose, so that `git mv` of one file need not download it.

## A forced sync and attributes
A forced sync now starts from the mounted tree instead of HEAD's. It therefore sees a change of attributes that `git pull` made, and needs no second plan
for a HEAD with an invalid tree. Checking the conversion of every file in each forced sync would cost a walk of the whole tree. Instead it checks the
directories whose `.gitattributes` differs, and the state has a checksum of the attribute settings, which another kind of sync clears if it changes attributes. Only a
missing or different checksum causes the whole walk.

## Cost
A sync that changes all 40,000 files of a tree with 2,040 directories, from a local server. Eight syncs of each version, alternately, on a 32-core
machine with a load average near 70, so the CPU times are the better figures. Median and range, in seconds.

| Kernel's cache | Version | Wall time | CPU of the command | CPU of the mount |
|---|---|---|---|---|
| Empty | 0.2.0 | 0.106 (0.084 to 0.117) | 0.065 | 0.00 |
| | New | 0.100 (0.088 to 0.112) | 0.065 | 0.00 |
| All 40,000 files | 0.2.0 | 0.279 (0.216 to 0.315) | 0.066 | 0.375 (0.37 to 0.42) |
| | New | 0.317 (0.271 to 0.343) | 0.067 | 0.425 (0.38 to 0.50) |
| All, with `--force` | 0.2.0 | 0.236 (0.182 to 0.293) | 0.071 | 0.445 (0.37 to 0.85) |
| | New | 0.269 (0.180 to 0.318) | 0.069 | 0.445 (0.36 to 0.81) |

So safety costs nothing for files that nobody has looked up, and up to about 1 µs for each one in the kernel's cache, whose path a superseded node records.
