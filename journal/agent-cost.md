# What a sync costs an agent

## Problem
On a 2-core VM, a sync of 40,000 files (505 MB, of which 88 MB travel) took 4.5 s and 7.5 CPU-seconds. The target was half.

## A wrong guess
The plan was to overlap the download with the disk. But this disk writes 5 GB/s, and the final flush took 14 ms. A probe wrote one 512 MB file
in 2.05 s, and overwrote it in 0.09 s. The VM returns free pages to its host, so the first touch of a page costs 16 µs: 4 CPU-seconds for
each gigabyte of heap or page cache. That was 28% of the sync's samples. Inflating was 12%, half of it a second time.

## Changes
They were timed together. Each one's share is from the profiles before and after, in CPU-seconds.

| Change | Before | After |
|---|---|---|
| Keep the delta (88 MB) and not the blobs (256 MB, and the rest read back) between download and write | 0.95 | 0.09 |
| Take the base from the checked-out file, and do not inflate it, in both phases | 1.1 | 0.65, without the second read |
| Commit a pack every 32 MB and drop it from the page cache, so that its pages are used again | 0.9 | 0.28 |
| Write only from the first changed page to the last | 900 MB written | 860 MB; 585 MB without packs |

The stored delta still needs its base in the same pack. That entry is copied without inflating it, and checked against the index's CRC.

| Rejected | Why |
|---|---|
| Compress the result and never read old packs | 377 MB of text took 1.14 s (ISA-L level 0, 148 MB), 1.56 s (level 1, 133 MB) and 2.56 s (libdeflate 1, 126 MB) on a loaded machine. The copy takes 0.2 s. ISA-L level 1 now serves where the base is itself a delta |
| Declare each pack's entry count first, and hash while writing | A delta adds one entry or two, so the count is not known. Small packs can be read again from the cache |
| Write files during the download by default | An interrupted sync would need the network to reach any consistent state. It is `weir.keepBlobs=false`, and what a large clone does |
| Drop a clone's packs or files from the cache | The packs are 9% of a clone's samples, but the next sync or build would pay the same again |

## Result
Three 2-core VMs, one warm server, TLS; old and new alternate, and every tree was verified. CPU and bytes are the whole machine's.

| | Seconds | CPU-seconds | Written MB |
|---|---|---|---|
| Sync, 0.1.0 | 4.49, 4.51, 3.78, 4.07, 4.25 | 6.7 to 7.8 | 896 to 915 |
| Sync | 3.79, 3.52, 3.43, 3.36, and 3.13 under `perf` | 4.8 to 6.1 | 840 to 870 |
| Sync, `weir.keepBlobs=false` | 2.90, 2.20, 2.09 | 3.6 to 5.2 | 583 to 597 |
| Clone, 0.1.0 | 19.8, 18.6, 15.6, 15.9, 17.3 | 26 to 34 | 2,180 to 2,260 |
| Clone | 15.1, 16.7, 12.6, 14.5, and 13.2 under `perf` | 22 to 30 | 2,240 to 2,320 |
| Clone, `weir.keepBlobs=false` | 15.3, 11.8, 9.9 | 17 to 27 | 1,630 to 1,700 |

The default sync is 1.2 times faster, so the target is missed. Without the second copy it is 1.5 to 2.0 times faster on the same machine. The
profiled run used a CPU-second less than the others, and the cause is unconfirmed. These VMs evict idle page cache, so part of the bases may have come
from the disk.

## Distance to the limit
| CPU-seconds | Limit | Profiled run |
|---|---|---|
| SHA-1 of content and pack, TLS | 0.55 | 0.56 |
| Overwriting and flushing the files (the probe of file-flush.md) | 0.6 | 1.3, with leases, second reads and `ftruncate` |
| Reading 505 MB of bases | 0.2 | 0.45 |
| Writing 253 MB of packs | 0.1 | 0.5 |
| Trees, plan, pack lookups, attributes, `lstat`, index | 0.2 | 0.6 |
| Network stack, tunnel, scheduling, the rest | | 0.9 |

Only the first two limits are measured. The sum is 1.65 CPU-seconds, or 0.8 s on two cores, and the disk needs 0.17 s. The sync is 4 times that, and
apart from SHA-1 no function has more than 6% of its samples. A clone must touch 2.2 GB of new page cache, which alone is 4.4 s on two cores, and 36% of its samples.

## A second attempt
### Why a storm is slower than a lone agent
The server was suspected, but the agent alone shows it. These VMs evict page cache that is idle, and a storm's workspaces have been idle for minutes.

| Idle before the sync | Read from the disk, MB | Seconds | CPU-seconds |
|---|---|---|---|
| 6 s | 58 | 3.5 to 3.8 | 5.6 to 6.5 |
| 30 s | 84 | 3.7 | 6.0 |
| 75 s | 228 | 5.0 | 8.0 |
| 120 s | 549 | 6.3 | 9.3 |
| Caches dropped | 1,345 | 7.3 to 8.3 | 10.8 to 11.1 |

The middle rows are one run each, on three VMs. A cold sync reads each of 40,000 files with a request of its own, at about 55 µs of CPU for the exit from the VM,
the interrupt and two context switches, and all 570 MB of the clone's packs for their 240 MB of bases. The links are a second floor: 40 agents take 1.15 GB from each
of three servers, and a tunnel's single thread needs 1.1 CPU-seconds for 570 MB. The 1.4 s of writing come after that.

### Changes
Shares are CPU-seconds from profiles before and after, on the same VM. Only direct I/O was timed by itself, since the others are below the noise of these machines.

| Change | Before | After |
|---|---|---|
| Look up an id first in the pack of the last hit, and many ids pack by pack. Each probe of 20 pack indexes was a cache miss | 0.39 to 0.58 | 0.18 |
| Declare a pack's entry count, hash it while writing, and write it with `O_DIRECT` | 3.54, 5.05, 4.33 s of wall time without direct I/O | 3.12, 3.65, 4.18 s |
| Read a pack's first and last bytes with `pread`. A page fault there read 8 MB for each pack | 50 to 75 MB read | 0 |
| Read bases with `O_NOATIME`, which saves an inode update for each file | 0.09 | 0 |
| Probe for `.gitattributes` with one call, and keep the last directory open while streaming | 0.08 | 0.02 |

The entry count was rejected above because it is unknown. It need not be known: a pack declares a count that the remaining blobs will reach, and ends there.
If that falls between a base and its delta, the base goes into both packs. The first version split even a sync of 8 MB into three packs.

| Three alternating runs on one VM | Seconds | CPU-seconds | With dropped caches, two runs, s |
|---|---|---|---|
| 0.1.0 | 4.09, 4.39, 3.75 | 6.7 to 7.2 | 9.2, 9.6 |
| Before | 3.27, 3.34, 3.22 | 5.4 to 5.7 | 6.7, 6.1 |
| After | 2.98, 3.03, 2.99 | 4.9 | 6.5, 5.1 |
| After, `weir.keepBlobs=false` | 2.70, 2.51, 2.47 | 4.3 to 4.7 | |

So it gained a tenth, and is 1.3 to 1.4 times faster than 0.1.0, or 1.4 to 1.9 times when cold. The target of 2 is missed.

| Tried, with no gain | Result |
|---|---|
| 4 or 16 download threads in place of 8 | 4.2 to 5.6 s, and 3.3 to 3.9 s against 3.5 to 4.7 s: worse, and within the noise |
| A background `syncfs` every 300 ms in place of 50 | The last flush grew from 0.25 to 0.4 s |
| Reserve each thread's buffers at their largest size | 191 MB of page faults against 192 MB. They follow the largest blob, not the growth |

| Reasoned about only | Why not |
|---|---|
| Spool the download, then verify and write each file in one pass | It saves the second open and read, 0.6 CPU-seconds. But all work then follows the download, which is worse when the links are the limit |
| Write files as soon as their pack is durable, and undo after a failure | It alone overlaps the download. But a slow link would leave the tree half updated and Git locked for minutes |
| Append the deltas to the pack that has their bases | Git and the host store's hard links rely on packs never changing |
| Write Git's copy after the command returns | libgit2 would miss blobs meanwhile, and the job would pay |
| When cold, inflate the bases and do not read the files | It saves 2.3 CPU-seconds of reads, and costs 1.4 to inflate and hold the results |
| Submit the cold reads in batches with io_uring | Perhaps 1.5 of 10 CPU-seconds. Containers often forbid it |

Of the 4.9 CPU-seconds that remain, about 0.7 are SHA-1, 1.1 other user code, 1.9 system calls on 40,000 files, 0.8 writeback and 0.3 the tunnel. First touches add up to 1.1 when the
host has taken the free pages back. The limit for this design is therefore nearer 3.7 than the 1.65 estimated above, which took its file costs from a probe with hot caches.

## The clone against Git
Alternating on one 2-core VM for each depth, with dropped caches. Git 2.56 has two checkout workers, and does not wait for the disk.

| Seconds | Weir | Git | Git with `--filter=blob:none` |
|---|---|---|---|
| All history | 14.6, 14.4, 16.8 | 32.4, 43.1, 35.8 | 52.1, 53.6, 52.6 |
| Depth 1 | 15.4, 14.6, 18.2 | 25.7, 30.2, 29.7 | |

**A wrong guess** was that a blobless clone is Git's best. For a whole tree of this size a plain one is faster, so the ratio is 2.1 to 3.0, and 1.6 to 2.1 at depth 1.
Ten times would be 2.6 to 4.3 s, or 5 to 9 CPU-seconds. A profile of 29 has 9.4 in first touches of page cache, 4.5 in writeback, 2.6 in creating files, 2.4 in inflating, 2.0 in SHA-1 and TLS, and 1.3 in the tunnel.
The last three alone are 5.7. Direct I/O for the packs would save about 3, and the next sync would pay most of that to read its bases, so it was not done. 0.1.0 took 19.2 to 19.8 s against 15.8 to 16.4 s on one VM.

## An agent with a profile
One agent of the 3,000-agent storm changes about 1,280 files. Fifteen such agents ran one at a time on two cores of a loaded machine, over loopback with TLS, and with `syncfs`.
Each used 0.227 CPU-seconds, without the kernel's writeback threads, and wrote 32.6 MB. [Tree edits](tree-edits.md) and [delta groups](delta-groups.md) have the received bytes.

| Part | Share of a profile of six agents | Least work |
|---|---|---|
| Inflating 6,200 base trees | 9% | All of it, while the clone's trees are deflated |
| Building, checking and storing their 4.8 MB of results | 13% | The write, and about a third of the rest |
| SHA-1 and TLS | 11% | All of it |
| Reading bases, applying deltas and writing the blob pack | 14% | Most of it |
| Inspecting and writing files | 20% | Most of it: the leases protect saves |
| The dynamic loader and three Git processes | 6% | See [start-up-time.md](start-up-time.md) |
| Everything else, no part above 2.5% | 27% | |

The last column is judged, not measured, and puts this design's limit near 0.15 CPU-seconds. Of the written bytes, about 16 MB are files, 7 MB the blob pack (4.8 of them copied bases), 5 MB trees and
0.9 MB the host store's copy of the tree edits.

| Change | Before | After |
|---|---|---|
| Tree edits | 0.227 CPU-seconds | 0.223 |
| One thread for each core, when slices take turns on one connection | 8,760 page faults, 0.229 CPU-seconds | 7,550, 0.220 |
| No `fsync` of the directories of incoming packs; timed together with the row above | 26 calls | 17 |

| Reasoned about only | Why not |
|---|---|
| Append trees to the pack as they are built, saving 1,170 page faults | A slice is verified at its end, and a retry cannot take entries out of a pack |
| Direct I/O for the tree pack | The checkout reads it next |
| Declare the blob pack's entry count | It is not known, and a second pack costs four `fsync` calls |
| Compress the stored trees | It saves an eighth of 4.8 MB |

## A shallow agent at the studio's width
In [the studio's storm](studio-storm.md) a real agent took 1.6 CPU-seconds, so the agents' cores alone needed 12 s. `bench/run agent-sync` reproduces one agent: 2 million files,
a profile of 57,725 files in 3,480 directories, and a sync across 500 commits and a 40,000-file merge. It receives 1.6 MB, rewrites 1,664 files and builds 37 MB of trees.

All figures are CPU-seconds of the command on two cores of a 32-core VM, over loopback without TLS. The load was 100 to 600 and the VM has no instruction counter, so
equal runs differ by up to a third. Page faults repeat within about 10%. No wall time was taken, and **the fleet was not measured again**.

### The limit
| Necessary work | CPU-seconds | Source |
|---|---|---|
| SHA-1 of the trees, of their pack, and of the old and the new index | 0.07 | `openssl speed`: 1.0 GB/s for 800 bytes, 1.4 GB/s in bulk |
| `fstatat` of each file, for `--force` | 0.15 to 0.22 | Two profiles |
| `getdents64` of each directory, for `--clean` | 0.06 | The same |
| Writing the pack, the index and the files to the page cache | 0.13 to 0.22 | The same; most of it is the first touch of pages |
| Sum | 0.41 to 0.57 | |

The first profile had 1.39. Of that, 0.25 was inflating, nearly all of it base trees. That is about 5 µs for each, three tenths of it to build Huffman tables, and compression saves 15% of their bytes.

### Changes
Each pair alternated five times. After each sync the workspace went back to its base, and the new packs were deleted.

| Change, by itself | Without | With | Verdict |
|---|---|---|---|
| Look up a directory's prefix once and not for each file, and keep the parent open while checking modes | 1.53, 1.22, 1.25, 1.07, 1.20 | 1.57, 1.11, 1.19, 1.02, 1.15 | Kept: 0.05 to 0.1 in four pairs |
| List a directory with `getdents64` and `O_NOATIME`, and search only its own records | The same runs | 1.14, 1.01, 1.14, 0.99, 1.03 | Kept: 0.08 to 0.2, without the first pair |
| Build slices in one buffer for each core, and not in a new one for each slice | 1.48, 1.18, 1.14, 1.35, 1.21 | 1.50, 1.06, 1.23, 1.02, 1.34 | Kept: page faults fell from 15,500 to 8,800. The time is within the noise; those buffers' faults were 0.08 in the first profile |
| **The clone stores its trees uncompressed**; both sides have the row above | 1.35, 1.31, 1.03, 1.35, 1.24 | 1.10, 0.99, 1.01, 1.08, 0.97 | Kept: 0.26 in the median pair |
| Write the tree pack with `O_DIRECT` | As in the third row | 1.26, 1.07, 1.35, 1.35, 1.33 | Rejected. The plan reads the profile's trees, and readahead then reads 36 of the 37 MB back |

A slice stays as it came unless it has only whole trees, the fetch is shallow, and the trees grow at most twofold. So a history's deltas are never expanded.
Under 256 trees, the server sends them in the commit's slice, and they stay compressed.

**Uncompressed trees cost the clone** 15 MB of disk (95 against 80 MB of tree packs) and about 0.1 CPU-seconds. The first large merge repays that twice. An agent that clones for each job and never syncs
only pays. Virtual workspaces show it with less noise, since they create no files; the mount's own process is not counted:

| Virtual, four alternating runs | Clone | First merge | One commit | Second merge |
|---|---|---|---|---|
| Compressed trees | 1.63, 1.50, 1.61, 1.86 | 0.56, 0.69, 0.70, 0.79 | 0.06 to 0.07 | 0.63, 0.56, 0.59, 0.78 |
| Uncompressed trees | 1.53, 1.77, 1.71, 2.09 | 0.41, 0.46, 0.56, 0.60 | 0.05 to 0.08 | 0.53, 0.46, 0.59, 0.67 |
| Before all changes | 1.76, 1.53, 1.62, 1.88 | 0.77, 0.77, 0.73, 0.88 | 0.07 to 0.08 | 0.66, 0.60, 0.74, 0.79 |
| After all changes | 1.83, 1.61, 1.88, 2.00 | 0.42, 0.45, 0.49, 0.53 | 0.07 to 0.08 | 0.45, 0.47, 0.58, 0.55 |

### Result
`bench/run agent-sync --old-bin DIRECTORY` with Git 2.39, against a build of 42a83d2. Three alternating runs, each with a fresh clone:

| Real files | Before | After | User time alone, medians | Written MB, medians |
|---|---|---|---|---|
| Sync across the first merge | 1.73, 1.45, 1.56 | **0.93, 1.05, 0.96** | 0.90 to 0.46 | 73 to 60 |
| Sync across one commit | 0.74, 0.69, 0.60 | 0.47, 0.54, 0.49 | 0.30 to 0.18 | 6.8 to 6.7 |
| Sync across a second merge | 1.75, 1.61, 1.55 | 0.98, 1.21, 1.01 | 0.85 to 0.56 | 65 to 65 |
| `git ls-tree -rd HEAD` afterwards | 1.18, 1.19, 1.11 | 0.67, 0.76, 0.91 | 0.89 to 0.61 | |
| Clone | 7.5, 12.4, 6.2 | 7.1, 10.3, 7.8 | 2.0 to 2.2 | 412 to 434 |

The sync takes 1.4 to 1.9 times less, and is about twice its limit. The single changes add up to about 0.5, against 0.6 here. The 13 MB are probably the
directories' inodes, whose access times the first listing updated. The 37 MB of trees are written as before. Beyond the limit's rows, the last profile has 0.17 in applying edits with their
bases and hashes, 0.1 in opening directories and files, and 0.16 in an `fsync` of each file, which replaces `syncfs` while other programs have dirty data. `tree:0` was not measured; only the first two changes apply to it.

| Reasoned about only | Why not |
|---|---|
| Store each tree as a delta, after a copy of its base | The base's entry alone is 85% of the tree, and Git reads no base from another pack |
| Write the trees outside the profile after the command returns | The next job would pay, and a commit would be visible without its trees. `tree:0` is the opt-in for that |
| Direct I/O, and no readahead for this sync's reads | The next merge reads a third of those trees at random, so nearly every page. It would move the cost, and add the disk's |
| Skip the listing of a directory whose ctime is unchanged | It saves 0.1, but `--clean` would then trust a cache |

### The fresh clone
A real clone of that profile took 4.1 to 12.4 CPU-seconds, and writes 380 to 440 MB. A profile of 7.4 has 3.8 in creating and writing 57,725 files and their directories, 0.8 in inflating,
0.8 in page faults, 0.5 in writing the tree packs and 0.2 in pack index lookups. Across those, 2.2 are the allocation and first touch of pages. **It did not get faster.**

| Tried on the virtual clone | Page faults | CPU-seconds | Verdict |
|---|---|---|---|
| Reserve each thread's download buffer | 46,900 to 41,200 | 1.63, 1.50, 1.61, 1.86 to 1.23, 1.45, 1.60, 2.20 | Kept: one line, and the blobs' buffers do the same |
| Reserve 8 MiB for the body bytes that libcurl delivers together with the header | 43,900 to 31,700 | 2.21, 2.40, 1.74, 1.61 to 2.07, 1.58, 2.26, 1.72 | Not kept: within the noise, and every transfer of the nodes would reserve it too |

What is left needs another format. One slice's 4.2 MB of trees are 3.0 MB under `zstd -1` as one stream, against 3.5 MB deflated one by one, and need no Huffman table for each.
The client now encodes them again anyway, so that would save bytes and much of the inflating. The server would have to cache compressed slices. It was not built.

## On the idle machine, after the safety fixes
Many fixes landed between 42a83d2 and ab0d547 without being timed. The two builds alternated three times with Git from conda-forge, and each cell lists its runs in order. The pairs show the sum of those fixes and of the changes above.

`bench/run agent-sync --old-bin DIRECTORY`, in CPU-seconds. Both clients used the server of ab0d547, and every workspace passed `weir verify --clean`.

| | 42a83d2 | ab0d547 | User time alone, medians | Written MB, medians |
|---|---|---|---|---|
| Clone | 3.22, 3.52, 3.88 | 3.21, 3.48, 3.34 | 1.41 to 1.36 | 374 to 396 |
| Sync across the first merge | 1.13, 0.94, 1.13 | **0.57, 0.66, 0.71** | 0.63 to 0.28 | 70 to 60 |
| Sync across one commit | 0.44, 0.51, 0.43 | 0.29, 0.32, 0.31 | 0.20 to 0.10 | 6.7 to 6.6 |
| Sync across a second merge | 0.90, 0.88, 0.92 | 0.59, 0.65, 0.60 | 0.55 to 0.30 | 60 to 64 |
| `git ls-tree -rd HEAD` afterwards | 0.72, 0.71, 0.64 | 0.40, 0.55, 0.38 | 0.59 to 0.29 | |

`bench/run small-sync`, with each build's own servers. A run is the median and the range of 21 syncs, in ms.

| Tree | 42a83d2 | ab0d547 |
|---|---|---|
| 2,000 files | 46.3 (37 to 71), 47.5 (41 to 57), 52.6 (42 to 63) | 47.8 (39 to 53), 47.5 (40 to 59), 45.2 (35 to 53) |
| Its CPU time | 43.9, 42.8, 48.0 | 45.7, 44.9, 41.3 |
| 2 million files | 48.5 (38 to 61), 51.3 (41 to 62), 53.5 (45 to 63) | 48.9 (44 to 59), 50.1 (44 to 61), 47.1 (37 to 59) |
| Its CPU time | 45.2, 44.7, 52.2 | 46.9, 48.5, 43.9 |

A virtual sync that changes all of 40,000 one-line files in 2,000 directories, on 2 cores with one voter and no TLS, in ms. Each sync had a fresh clone, and 196 files were compared after it. `bench/run` has no such case, so a temporary script ran it.

| Before the sync | `weir.notifyWatchers` | 42a83d2 | ab0d547 |
|---|---|---|---|
| Nothing was touched | `true` | 60, 54, 78 | 63, 78, 62 |
| | `false` | 46, 57, 79 | 71, 81, 64 |
| Every tenth file was read | `true` | 629, 697, 581 | 771, 665, 533 |
| | `false` | 159, 239, 153 | 229, 148, 151 |
| `find -size +1` has seen every file | `true` | 3,644, 4,871, 3,862 | 3,763, 4,253, 3,402 |
| | `false` | 202, 200, 216 | 241, 208, 202 |

In both tables, every median of ab0d547 is within or below the range of 42a83d2. The untouched mount without events has a 25% higher median, which the next series did not confirm.
With events after `find`, both builds are slower than the 1.8 to 2.5 s of [file-watchers.md](file-watchers.md#cost), which another script measured on the busy machine. I did not find out why.

A second series compared 70e1e6a, which has further fixes, on another idle VM. All values are in ms, and a run had five syncs of an untouched mount with each setting.

| Case | 42a83d2 | 70e1e6a |
|---|---|---|
| `small-sync`, 2,000 files | 48.6 (39 to 63), 49.5 (42 to 56), 50.7 (40 to 65) | 58.2 (49 to 90), 51.4 (41 to 63), 49.6 (41 to 59) |
| Its CPU time | 46.6, 44.4, 48.8 | 52.7, 48.7, 45.8 |
| `small-sync`, 2 million files | 52.1 (44 to 66), 52.7 (48 to 62), 52.7 (41 to 61) | 53.1 (46 to 76), 52.8 (45 to 68), 55.2 (45 to 71) |
| Its CPU time | 50.9, 50.1, 50.1 | 49.9, 50.3, 51.4 |
| Untouched mount, with events | 77, 86, 66, 83, 59; 51, 69, 71, 54, 61; 77, 82, 68, 70, 63 | 73, 69, 63, 58, 59; 52, 59, 64, 63, 67; 72, 70, 62, 67, 54 |
| Without events | 61, 80, 81, 78, 65; 69, 71, 54, 58, 54; 63, 78, 70, 74, 57 | 64, 65, 66, 55, 67; 63, 65, 68, 61, 71; 66, 58, 63, 63, 66 |

The medians of `small-sync` rose by 4% and 1%, and those of the mount fell from 69 to 63 and 65 ms.
