# An agent's single pass

## Problem
With transfer between hosts, the agent's own work bounds the storm. In release 0.5.0 a workspace had two ways to sync:

- By default it applied and hashed each delta during the download, stored it with its base, kept it in memory, and applied it again to write the file.
- With `weir.keepBlobs=false` it wrote each file as its blob arrived. A network failure then left a partly updated tree, free space was not checked, and Git's index lock was held and Ctrl-C was deferred for the whole download.
  Each file was still opened and read twice.

Bundles add a third need: a blob may arrive as a chain of deltas in several pieces, in any order.

## Design
A workspace without a second copy *stages* its blobs (`StagedFetch`):

1. Each piece is indexed when it arrives, and nothing is applied. A piece that is a file in the host store, or came from another host, is mapped where it is. Other entries, and the inflated deltas of groups, go to a spool: 16 MiB of memory, then a temporary file.
   A blob counts as present once a chain of entries leads to a whole blob, a stored one, or a file that the index calls unedited and that has the size which the delta declares. The others are fetched whole by id.
2. The index is locked and the tree is inspected. Bases that turn out to be edited or absent are fetched whole. The sizes are known by now, so free space is checked.
3. After the intent log, one pass in path order opens each file once, under its lease: read, apply, hash, write. A result with a wrong hash is never written, and is fetched by id.

A chain is composed into one delta (`compose_deltas`), so no intermediate version is built or hashed, and a default workspace stores one delta on the old blob.

## Measurements
One agent on two cores, one voter on loopback without TLS, `sync --force --clean` at depth 1, checkout slices. `full` is the preset: 40,000 files, 96.5 MB received. "Art" is the preset `art` with 12,000 files: 10,800 files, 263.5 MB received, 15 files of 8 MiB or more.
The machine's load was 50 to 300 on 32 cores, and the CPU time of one program varied by a third and more, so differences of less than that are not shown by these runs. Runs under a profiler are left out. Each row includes the rows above it. The mapping of stored pieces of bundles came later, and has no measurement of its own.

| Without a second copy | `full`: CPU-s | Resident MB | Written MB | Art: CPU-s | Resident MB | Written MB |
|---|---|---|---|---|---|---|
| 0.5.0 | 5.14, 2.29, 2.67 | 183 to 195 | 596 to 634 | 3.61, 2.20, 2.77, 3.22 | 407 to 420 | 666 to 669 |
| Staging, with one open for each file | 2.34 | 201 | 709 | | | |
| A large blob is hashed once, its local chunks are not compressed, and its buffers are reused | 2.58, 2.29 | 198 to 201 | 719 to 732 | 2.12, 2.53 | 348 to 351 | 785 to 800 |
| Long blobs on few threads, four downloads, reserved buffers | 2.26, 2.18 | 161 | 714 to 721 | 2.62 | 280 | 785 |
| Batches of chunks as pieces, and no file for each chunk | 2.47 | 163 | 674 | 2.51, 2.28 | 244 to 273 | 784 to 789 |

| Default workspace, `full` | CPU-s | Resident MB |
|---|---|---|
| 0.5.0 | 5.06, 3.13 | 552, 539 |
| The mapped pages of the copied bases are released every 32 MiB | 3.29 | 313 |

- **Wrong guess: that one open in place of two would show.** The spool costs as much as it saves: 4% of the samples to write and read it, and 80 to 130 MB more are written, since the flush's `syncfs` also writes a file that is about to be removed.
  Staging buys the guarantee, not time.
- A fresh page is the most expensive thing on these VMs. In one profile of art, clearing new pages took 28% of the samples, more than all hashing. That is why the later steps reuse buffers and keep one copy.

## Bases that are not cached
Fifteen trees do not fit into a machine's 8 GB, so in the full storm most old files come from the disk ([the floor](storm-floor.md)). With the tree dropped from the cache, the pass took 4.4 to 5.7 s in place of 0.9.
A program that only reads the 44,444 files, on two cores:

| Reads | Wall, s | CPU-s |
|---|---|---|
| One at a time on each of 4 threads | 2.42, 3.14 | 1.87, 2.06 |
| The same on 16 threads | 1.79, 1.11 | 1.64, 1.34 |
| 64 in one `io_uring` call, 2 threads | 1.13, 1.16 | 0.89, 0.93 |
| **`POSIX_FADV_WILLNEED` for 64 files, and then their reads, 4 threads** | 1.03, 0.73 | 0.97, 0.92 |

The hint equals `io_uring`, which many containers forbid. The pass gives it through a descriptor of its own, so the order of open, lease and `fstat` that protects concurrent saves is unchanged.
That second open would be wasted on a cached tree, so each batch first probes two of its files with `RWF_NOWAIT`. A default workspace does the same for each group of deltas; its gain was not measured.
The whole sync of `full`, alternately, on ext4 on a loop device in memory, since the shared disk was saturated:

| | The pass, s | CPU-s of the sync |
|---|---|---|
| Not cached | 3.37, 3.81, 3.58 | 4.81, 5.04, 5.22 |
| Not cached, with the hint | 2.39, 2.83, 2.40 | 4.16, 4.53, 4.74 |
| Cached: without and with it | 1.76; 1.37 | 3.62; 3.33 |

That device has almost no latency, so a real disk should gain more wall time. It was not measured on one.

## On real machines
One storm of `full` on two VMs with 15 agents each, with a site and `--agent`, before bundles and before the hint: 70 s, 8.5 CPU-seconds and 186 MB resident for each agent, against the floor's 32 s and 3.4.
Opening and reading the uncached old files had a quarter of the samples.

That run also showed a fault of the new sources: most agents downloaded the merge twice. By reading, the source of slices decided before its plan not to use other hosts, the node's advice to use them came with the plan's response,
and the slices were then prefetched from hosts and also requested from the nodes. The source of bundles, which has replaced it, always asks the hosts first.

With bundles and the hint, one storm took 59 s, 7.0 CPU-seconds and 155 MB, against the floor's 42 s and 4.8 on the same machines. Each agent received 98 MB. The stored pieces of bundles were not mapped yet.

## What stands between this and the floor
The target was 1.5 times the floor's CPU time, and it is missed: `fleet one-agent` measured 2.88 CPU-seconds against 1.26 in one run. In a profile of `full`, the work that the floor also does has 56% of the samples, which would be 1.8 times. The rest:

| Share | Work | Why it stays |
|---|---|---|
| 9% | Two `lstat` calls for each file, and their directories | One scan finds what `--force` must restore. The inspection finds the bases that were edited during the download, before any file changes |
| 5% | The lease and two `fstat` calls | They make overwriting in place safe, and give the index its stat data |
| 5% | Page faults | Buffers, the plan and the index |
| 4% | The spool | Every byte is present before the first write |
| The rest | Attributes, the plan, hash tables, `--clean`, trees, the index | No part has 2% |

## Reasoned about only
| Option | Why not |
|---|---|
| The single pass for default workspaces | Their recovery works offline, so the spool would have to be synced before the first write, and then replayed: 96 MB more to write. It would save the second open, read and application, about 0.5 CPU-seconds, but the 2 CPU-seconds of hashing and packing would no longer overlap the download |
| Inspecting during the download | It saves 0.1 s of wall time, but needs the index lock for the whole download, and misses the edits made during it |
| Overwriting a large file in place | It would reuse the cached pages. But its hash is known only at its end, and an insertion moves every later chunk |
| A limit of connections for each other host | The handshakes are [cheap with X25519](swarm.md), and a worker that waits for a busy parent cannot ask another |

## Limits
[Later work](agent-critical-path.md) measured the single pass in default workspaces, and changed the scan and the read-ahead.

- An unnamed file holds a descriptor, so a sync builds at most 256 large files directly. The others are stored as packs first.
- The recovery of a workspace without a second copy stores the blobs that it fetches.
- A default workspace reads the bases that it copies through a mapping. On a machine that is short of memory, each fault then reads ahead as far as the disk's setting allows.
- Workspaces that share a host store download a node's piece once. Two that miss a piece at the same moment may both get it from other hosts.
