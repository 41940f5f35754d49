# The memory of the history index

## Problem

The sizing guide assumed 30 million objects. With 30 files a commit, 2 million commits have 122 million. Three structures outside every cache budget grew with them.
On the `studio` preset with 700,000 commits (44 million objects), a restarted voter held 1.38 GB outside its caches.

| Structure | Size, computed | Decision |
|---|---|---|
| Change lists, 8 bytes an object | 0.35 GB | Bounded, below |
| The path table's hash map, which repeated each key | 0.14 GB | A set of ids that hashes through the entries: 5 bytes a slot in place of 33 |
| The object index, 14 bytes an object | 0.62 GB | Stays in memory. Every lookup probes it at random, so on disk each miss of the cache would be a read. **It is still bounded by no setting** |

## Options for the change lists

Only the last was built.

| Option | Verdict |
|---|---|
| Map a scratch file | No caller changes. But a flipped bit would silently drop an object from a selection, and garbage collection uses selections |
| Decode blocks of the `history-index` file on demand | It has ids, not ordinals. A scan of the history, which a prefetch makes, would repeat the restart's 44 million lookups |
| Checked blocks in an LRU cache under `cache.memory` | One scan would evict every other cache |
| The newest 32 MiB in memory, older blocks of 64 KiB in an unnamed file, each with a checksum | Chosen. The kernel caches the file, and gives that memory back under pressure |

A damaged block makes its commits look like those that have no change list, which every query already handles by reading trees. If the file cannot be written, blocks stay in memory.

## Result

Three alternating restarts of each build, 8 cores. The two changes were measured together.

| | Outside the caches, MB | Until `/readyz`, s | The first plan of a whole clone, which scans every list, CPU-s |
|---|---|---|---|
| Before | 1,383, 1,384, 1,392 | 10.2, 8.8, 9.7 | 3.3, 2.8, 3.0 |
| After | 949, 947, 963 | 10.4, 9.1, 10.0 | 3.1, 3.4, 3.1 |

The cost is one sequential write of 8 bytes an object at each start. Building the index anew took 302 s and 1,495 CPU-seconds, 2 ms a commit. That was not profiled.

## A new hire's clone

At 700,000 commits the client peaks at 1.04 GB. Its table of references takes 11 bytes for each commit and tree, and the index entries of the unfinished packs 48. Packs were
a sixteenth of the fetch, rounded up to a power of two, so the second term would have doubled at 2 million commits. They now end at 256 MiB, which is their size at 700,000 commits.

## At 2 million commits

`bench/run sizing`: 122.3 million objects, 63.1 million of them trees. The machine was **shared**, with a load of 13 to 58 on 32 cores. The nodes were bound to 8 cores and
the client to 8 others, none exclusively. The workspaces were on a tmpfs, and so was the voter's data while the edge ran. There was no TLS.

No cgroup limited the nodes. The benchmark adds a node's heap and the cached pages of its files ten times a second, and evicts all of those pages near the limit. The kernel
would evict only the coldest, so this is harsher, but it does not test a stall in direct reclaim. The host may have cached the virtual disk.

| Target | Result |
|---|---|
| A clone in 1.3 times the link's time | 62.2, 56.5 and 56.8 s against 49.3 s: 1.26, 1.15 and 1.15. 137 to 161 CPU-seconds |
| In 2 GB | 1.46 GB of heap. The peak resident size is 2.35 GB; the rest is mapped files, which the kernel can reclaim. It did not run under a limit |
| A voter in 16 GB | At most 4.5 GB of heap with etcd. A restart and a sync touch 13.9 GB with no eviction; each clone caused one |
| An edge in 8 GB | At most 4.4 GB of heap. Its first start took 1,276 s and 4,960 CPU-seconds, with 72 evictions. With a clone it peaked at 3.2 GB, with 6 |
| The first sync after `/readyz` in 2 s | Voter: 0.47, 0.37 and 1.46 s, after 22 to 25 s. Edge: 1.32, 0.25 and 0.46 s, after 0.6 s at most |

A restarted edge is ready before it has loaded its indexes, so those syncs were probably read through the voter. The voter also sent half of the edge's clone, whose time therefore says nothing.

**The extrapolation from 700,000 commits** was right for the disk, the clone and the restart. It was wrong for the import in one push: 18.8 GB resident in place of 12, and
50 GB of disk until the push ended. That import does not fit a 16 GB voter.

**The index build** took 4,700 CPU-seconds on the voter. A 4 s profile of the edge's has 19% in two functions of the kernel's scheduler and locks, 15% in `malloc` and `free`, and 12% in the
hash map and list of the object cache, whose values are strings. That suggests contention on the cache for trees that are read once. It was not changed.
