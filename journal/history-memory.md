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
That was not measured at 2 million.
