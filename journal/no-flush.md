# Not waiting for the disk

## Problem
On a disk capped at 3,000 operations a second, a sync of 40,000 files took 21 s. A bare loop needs 14.5 to 16 s to overwrite and flush them there, and
0.5 s without the flush. But the index is written after the files, so without the flush a power loss leaves an index that vouches for files which the disk lacks.

## What stays unflushed
| Option | Verdict |
|---|---|
| **Only the working tree's files** | Chosen. They are nearly all of the operations. `.git` needs no new recovery, and packs can be merged and evicted as before |
| Packs too | Reasoned: 253 MB at 125 MiB/s are 2 s, which overlap the download. Refs, commit-graphs and the host store's links would all depend on unflushed packs |
| Removals too | A file that came back would be untracked, and `--force` would leave it. So their directories are synced |

## Knowing that the page cache has survived
| Option | Verdict |
|---|---|
| Only the boot id and the mount id, and the next ordinary sync flushes | An agent that always passes the option would never see a writeback error, and would hash every file after each reboot |
| The next sync calls `syncfs` first | It would wait for the last job's outputs, and an error is reported to a new descriptor only if no other process has seen it |
| Only a flusher process that holds a lock | It works across containers and on old kernels. But a runner that kills a job's processes would make `weir status` refuse |
| **A flusher, and the ids if it is gone** | Chosen |

A repair always waits for the disk, so the marker has no state for "repaired but unflushed".

## Mistakes
- The first version trusted a marker without an error byte. In the test with failing writes, ext4 aborted its journal, the flusher could not append the byte, and
  `weir status` went on. A marker that cannot be opened for writing now proves nothing.
- The power-loss test found an older fault: a forced sync of a branch failed once after an interrupted sync of that branch, because completing the first moved the branch.
