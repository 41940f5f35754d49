# Reading content in a mount

Superseded in part: bundles are now [found by id](content-layer.md) and have deltas, and [read lists](read-lists.md) travel.

The job: after the 40,000-file sync, 8 threads read and hash 10,000 files, 133 MB in 770 of 6,206 directories.

## First design: a pack for each miss
A miss went through the object fetcher with its small siblings, and a background thread fetched neighbours for as long as readers had
waited. On a busy machine the job took 10.7 s and **16.5 CPU-seconds** in the mount, and stored 416 MB.

- Each miss cost four `fsync`s, three scans of the pack directory, a link into the host store, and later merges.
- A fifth of the CPU went to looking objects up in 160 packs.
- Every prefetched blob was inflated and hashed on arrival, and again when read.
- Wrong guess: that waiting time measures the network. It mostly measured the CPU that prefetching itself used, so prefetching fed itself.

## Second design: bundles
| Option | Verdict |
|---|---|
| Collect misses in one pack, committed each second | Keeps deltas and lookup by id. But workspaces would share only after the commit, hosts not at all, and `.git` would grow without bound. Not built |
| **Keep each directory's response as it came, in the host store** | Chosen: **3.2 CPU-seconds**, 85 MB stored |

The two changes were made together: bundles, and a budget from the shortest round trip instead of the waiting time. A bundle needs no
`fsync`, since it is a cache, and no work for blobs that nobody reads. Its request is the same on every host, so peers can serve it. The cost is that one
changed file makes a new bundle, which brings its siblings again and no delta.

## The first run on separate machines
2-core agents, three 4-core servers, TLS, one agent for each row, all in one storm; Git 2.56 in a second one. One run; seconds until the job has ended.

| Job reads | Side | 2 ms: sync | with job | 80 ms: sync | with job |
|---|---|---|---|---|---|
| 10% | Git | 20.1 | 21.1 | 26.4 | 27.3 |
| 10% | Real files | 5.2 | 6.1 | 8.5 | 9.3 |
| 10% | Virtual | 0.37, 0.44 | 3.5, 3.3 | 1.5 | 11.6 |
| 10% | Virtual, after another job | 0.54 | 4.7 | 1.5 | 10.7 |
| 40% | Virtual | 0.49 | 16.5 | 1.5 | 24.3 |
| All | Git | 26.9 | 38.8 | 28.7 | 39.1 |
| All | Real files | 5.0 | 14.1 | 10.0 | 17.8 |
| All | Virtual | 0.49 | 35.8 | 1.7 | 45.2 |

The sync is 37 to 54 times faster than that of Git. With the job it is 6 times, against targets of 10 and, with a recorded list, 15. Reading everything takes 2.5 times
as long as with real files. By interpolation, real files win above about 18% of the tree nearby, and about 8% at 80 ms.

**Why it misses.** Both cores are busy: 0.5 CPU-ms a file, where inflating and hashing it need about 0.05. A profile with the bundles already on disk has 48% of all time in the
kernel for the reader and the mount, with 9 context switches a file, and 20% in the mount's own code. Each cold file is a lookup and a read, and Python's `open` probably adds an
`ioctl`. To go below that, a miss would have to hand the kernel a whole directory's names and content at once, or use FUSE over io_uring, which needs a newer libfuse.

**Wrong guess: that a recorded list from another job helps.** These jobs draw their directories independently, so most of the list is not read again. Nearby it added 43 MB and 2 CPU-seconds to a
CPU-bound job, and made it slower. At 80 ms it gained 8%. It should pay when a job repeats, which was tested for effect and not timed.

**At 80 ms** a job with no list is about 1,000 misses on 8 threads, or 10 s. Fetching neighbours tripled the bytes and gained nothing for directories drawn at random. For the job that reads everything,
the distance added only 9 s to 6,206 directories, which would otherwise be over 60 s of round trips.

## Looking for the other half
The target needs the job in 1.8 s, or 3.6 CPU-seconds on two cores. I had taken FUSE round trips for the cause. **That was wrong: the profile is flat.**
One run on a 2-core VM, 6.2 CPU-seconds, as shares of all samples:

| Part | Share |
|---|---|
| The job: Python and its hashing | 10% |
| The job, in the kernel: page cache, FUSE requests, its interpreter lock | 17% |
| The mount, in the kernel: `/dev/fuse` and wake-ups 10, the host store's files 7, page faults 3, sockets and threads the rest | 27% |
| The mount: its own code and inflating 7, libc 7, TLS and SHA-1 4, libcurl 2 | 20% |
| The VMs' network tunnel | 7% |
| Idle | 17% |

**The roofline.** On real files in the page cache the job takes 0.85 to 0.92 s and 1.2 CPU-seconds, and the sync takes 0.3 s. So a free mount would be 18 times faster
than Git's 22 s, and 15 times leaves it 0.3 s. The bytes cost at least 1.4 CPU-seconds: 0.2 to inflate, 0.15 for SHA-1 and AES, 0.5 in the tunnel, 0.5 for the first use of
200 MB of pages. With the job's own that is 1.3 s on two cores, or **14 times**, before any of the 30,000 FUSE requests and 1,000 HTTP requests.

Zero-message open, readdirplus, unbounded timeouts and kept caches were there already, and the kernel stops sending `FLUSH` and `GETXATTR` after one `ENOSYS`. What remains for each file is
`LOOKUP`, `READ`, and the `IOCTL` of Python's `isatty`, which the kernel repeats.

Each row is medians of alternating runs on one VM. The same binary varied from 2.0 to 5.5 s with the load of the VMs' hosts, so **a difference under 10% means nothing**, and bytes and counts say more.

| Change | By itself | Verdict |
|---|---|---|
| A request loop in which two threads receive, and others only replace one that blocks (6be5c22) | Context switches 120,000 to 100,000. Time 3.52 to 3.46 s, and 2.69 to 2.71 s | Removed |
| The job lists each directory first: the best case for pushing names with readdirplus | Switches 99,000 to 84,000; 3.48 to 3.69 s | Not built |
| The job makes no `ioctl`: the worth of one request a file | Switches 99,000 to 78,000; 3.48 to 3.32 s | So `notify_store`, which saves as much, was not built. It would also race with writes, and inflate unread siblings |
| The mount pinned to one core; everything on one core | 3.11 to 4.08 s; 4.9 CPU-seconds against 5.2 | Wake-ups across cores are not the cost |
| `SCHED_BATCH` for the mount | 3.11 to 2.61 s, and 3.00 to 2.75 s | Not used. I expect that under `make -j` the mount would wait behind compilers, and did not measure that |
| Neighbours earn more guesses only by being read | 92 to 73 MB received | Kept |
| 12 MB of bundles in memory, not 48; a file's buffer goes once it is served | Peak 141 to 75 MB | Kept |
| Those two together | 2.98 to 2.59 s, and 3.52 to 3.03 s | |
| Two malloc arenas, and no `mmap` below 4 MiB | 2.59 to 2.69 s. A 4 GB file: 74 to 64 CPU-seconds | Kept for large files |
| A hedge's thread starts only after 250 ms | 4% of the profile, which is below the noise | Kept |
| A new bundle copies the records of the previous one | A repeated job: 62 to 30 MB. With all other changes, 2.75 to 2.10 s | Kept |
| The read list pauses while it is mostly wrong | After another job: 133 to 67 MB. With all other changes, 3.99 to 2.28 s | Kept |
| At 80 ms, a tenth of the guesses for each miss, and none for a file of the read list | 245 to 172 MB; 16.1 and 11.2 s to 12.8 and 13.5 s. A repeated job: 82 to 29 MB | Kept, for the bytes |
| **All kept changes**, a job with no list, seven runs each | **4.14 to 3.00 s**, 6.9 to 5.1 CPU-seconds, 106 to 71 MB | |

With every bundle in the host store already, so with no network, that job takes 2.08 s and 3.4 CPU-seconds. Even a perfect prefetch would barely reach the target.

True deltas were not built. A cold job has no bases. For a repeated one, the result would have to be compressed again before it is stored.

**At 80 ms** a job with no list is a chain of 120 misses on each thread, and no mechanism can guess directories that are drawn at random. Only fetching most of the tree
shortens it, at eight times the bytes on the site's link. An edge at the site is the answer.

## The sync's tail
In one storm 5 of 6 nearby syncs took 1.1 to 1.4 s, each with one or two hedges. A push needs two copies, so the third voter was still receiving 440 MB, and read the new trees from its peers.
A sync spreads four slices of tree deltas over three nodes, so 80% have one there.

| Option | Verdict |
|---|---|
| Ask the node that made the plan for the slices | A third of the agents still wait, and a fleet with one URL would overload its node |
| Hedge sooner | Duplicates every request when all nodes are busy |
| **The first attempt says `Weir-If-Current`, and a voter that lacks 16 MiB refuses at once** | Chosen. In two storms, with the voter 46 and 337 MB behind, all 12 syncs took 0.26 to 0.48 s |

Without the header, a storm in which no request was hedged had 0.25 to 0.56 s.

## The result
16 agents with 2 cores, one for each variant and distance, share one storm and three 4-core servers. Seconds until the job has ended. The first two storms lack the header and the smaller budget at 80 ms.

| Job reads | Side | 2 ms | 80 ms |
|---|---|---|---|
| 10% | Git, two agents in each of two storms | 40.1, 21.1, 21.7, 22.7 | 46.5, 29.4, 30.8, 24.8 |
| 10% | Real files | 5.6, 6.0, 6.3, 8.8 | 12.4, 9.0, 10.2, 15.5 |
| 10% | Virtual | 3.3, 3.1, 3.3, 3.3 | 16.1, 11.2, 12.8, 13.5 |
| 10% | Virtual, after another job | 8.8, 4.3, 3.7, 4.1 | 13.6, 8.7, 12.3, 11.1 |
| 10% | Virtual, after the same job | 4.2, 2.8, 3.3, 2.7 | 7.1, 6.3, 4.5, 5.7 |
| 20% | Virtual | 11.9, 6.7, 5.5, 5.0 | 25.6, 16.4, 27.8, 18.3 |
| 40% | Virtual | 15.6, 16.5, 11.3, 13.3 | 27.4, 25.6, 24.2, 27.4 |
| All | Git | 38.4, 37.5 | 37.1, 34.7 |
| All | Real files | 13.7, 17.3, 16.8, 17.1 | 22.1, 17.6, 20.3, 22.6 |
| All | Virtual | 43.5, 33.4, 27.8, 34.1 | 41.0, 37.5, 38.9, 39.3 |

That is 6.7 times Git's median, and 5.4 to 6 times with another job's list. **Both targets are missed.** The second is above the roofline for these jobs, of whose files the list holds a sixth.

## Large files
Over loopback without TLS, reading 4 GB first ran at 68, 83 and 87% of a real checkout's rate. Each batch of chunks mapped three new buffers, and the first use of a page costs more
than filling it. With the allocator's settings and reused buffers, the read takes 58 to 68 CPU-seconds instead of 67 to 75. The rest is mostly two copies in the page cache, which a real checkout has too.
Writing the chunks with `RWF_DONTCACHE` or `O_DIRECT` saved no CPU time in a small test on the development machine, and was not built.

With TLS, and the server on the same 2-core VM, three alternating runs took 18.1, 21.7 and 20.1 s against 17.8, 22.6 and 21.6 s for a real checkout: 98 to 108% of its rate.
The first megabyte took 21 to 39 ms. With the server on another VM the rate was 85, 98 and 87% (the first two against one real run), and the first megabyte took 47, 287 and 131 ms; those VMs' hosts were busy, and I did not find the cause of the 287.

## Against bundles
Should a mount's predicted reads come from the merge's [bundle](bundles.md)? A mount read a share of the directories of `full` (12,000 files, seed 77), synced across the merge, and read them again. An `--agent` sync stands in for the bundle,
which a mount was not taught to read. One run each; cells are MB from the node, its CPU-seconds, and requests.

| The job reads | By id | By id, where hosts serve each other | The bundle |
|---|---|---|---|
| 10% | 1.9; 0.02; 13 | 6.6; 0.07; 138 | 15.7; 0.05 once built; 74 |
| 40% | 8.1; 0.04; 31 | 27.2; 0.19; 502 | The same |
| All | 17.0; 0.10; 66 | 59.3; 0.54; 1,240 | The same |

Without hosts the bundle wins only for a job that reads everything, by 8% of the bytes and 0.05 CPU-seconds of a node. With hosts it won above a quarter of the tree, because those mounts named no bases, so that their requests would be equal.
**That reason was wrong:** a request leaves out the blobs that the host has, so it already depends on the host's base. Eight hosts, 0 to 290 commits behind the merge, read 40% in turn:

| | MB for each host | MB from the node | Of those, for the oldest base |
|---|---|---|---|
| By id, without bases | 27.3 | 30.9 | 0.8 |
| **By id, with bases** | 8.2 | 14.7 | 2.1 |
| The bundle | 16.0 | 17.2 | 0.9 |

So mounts stay by id, with bases. The price is that old bases share less, which was not measured beyond eight hosts. The bundle still makes a seventh of the requests.
