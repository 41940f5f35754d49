# The storm's bottleneck

## Problem
With 100 real clients on the servers' 32 cores, the p99 was 2.5 to 2.8 times lower than the peer's. The
target is 5. Clients used about 90% of the CPU time, so the ratio follows their cost.
[slices.md](slices.md) has the server's side, and [file-writes.md](file-writes.md) the working tree's.

## Roofline
A sync of a `team-` profile changes about 1,400 files (16 MB) and receives 6,200 trees (5.5 MB). From
the rates of one idle core:

| Work | ms |
|---|---|
| Inflate 12 MB of base blobs and 5.5 MB of base trees | 36 |
| SHA-1 of the objects and of 14 MB of packs | 25 |
| Rewrite 1,400 files on tmpfs | 15 |
| Receive 3.7 MB and write the packs | 12 |
| **Client** | **about 90** |

100 such syncs and the server's 3.5 s of deltas take 0.4 s on 32 cores. Weir takes 1.1 s, and a sync
costs 0.28 CPU-seconds. In a profile of 64 syncs at 190 ms each, the inflate and SHA-1 libraries took
60 ms, as derived. The other two thirds are spread out: system calls, page faults, unmapping, and cache
misses in the pack index. No function outside those libraries has over 7%.

## Each change by itself
64 syncs at once with warm servers, on the shared machine. CPU ms for each sync, in three alternating runs:

| Build | Runs | Gain in each run |
|---|---|---|
| `71c6553` | 253, 250, 270 | |
| Threads in proportion to the work (`fd166cc`) | 231, 222, 238 | 9%, 11%, 12% |
| Also the two changes below, and unrelated commits (`71fde55`) | 216, 195, 230 | 7%, 12%, 3% |

- **Threads.** oneTBB starts a worker for every core at its first loop, and idle workers spin in
  `sched_yield`. In the profile of a storm that was a sixth of the clients' time. Short phases now start
  one plain thread for each 256 files.
- **Page faults** (`19b9b1b`). Buffers that grew by doubling touched each page twice. Reserving them, and
  committing the content arena 256 KiB at a time, took a sync from 12,000 faults to 7,600, and in three
  runs of 8 syncs from 294 to 299 ms down to 268 to 281.
- **libcurl's removal** (`fd65c73`) shortened the program's start. Its part in a storm was not measured
  by itself.

## What did not work
| Attempt | Result |
|---|---|
| One thread for the whole sync | 191 and 197 ms against 206 and 224. Not kept: a lone sync would be slower, so it needs a guess of the machine's load |
| A higher malloc mmap and trim threshold; also one arena | 10% and 32% fewer faults, and no less CPU; one run each |
| Huge pages for malloc | 45% more system time; one run |
| `MADV_SEQUENTIAL` on packs, so that unmapping does not promote their pages | 192 and 189 ms against 211 and 201. Not kept: it saves a cost that only a new workspace has, and lets the kernel evict the packs that every sync reads |

A third of a sparse sync goes to trees outside its profile. Fetching those after the command has
returned would improve the benchmark and save no work, so it was not done. Sending them whole would save
the lookups of their bases and double the bytes.

## Against the baseline
`ffa3c21` and `71fde55` in turn, three runs each, on an idle 32-core machine with tmpfs workspaces and no
background load. Every tree was verified.

| | | `ffa3c21` | `71fde55` |
|---|---|---|---|
| One agent, 40,000 files | Wall, s | 0.78, 0.77, 0.80 | 0.84, 0.88, 0.82 |
| | Client CPU, s | 5.3, 5.6, 5.4 | 4.9, 4.9, 5.1 |
| | Server CPU, s | 0.77, 0.80, 0.82 | 3.4, 3.7, 3.6 |
| | MB | 249 | 88 |
| 100 agents, `team-` profiles | p99, s | 1.75, 1.22, 1.27 | 1.21, 1.10, 1.14 |
| | Client CPU, ms | 499, 337, 350 | 296, 265, 278 |
| | Server CPU, ms | 30, 26, 25 | 47, 44, 48 |
| | MB | 10.5 | 3.7 |
| | Server memory, GB | 1.45 | 2.07 |

**On loopback, today's version is hardly faster than the baseline**, and for one agent it is 7% slower.
The baseline already had parallel slices and one hash for each object, which is where the lead over Git
comes from. What the later work bought is 2.85 times fewer bytes, at the price of building the deltas
once. Loopback charges almost nothing for bytes; [load-balance.md](load-balance.md) has capped links.

## Small requests during the storm
With agents on every core, the latency of a read measured the wait for a core. So the benchmark got
`--server-cores`. With 8 cores for the three nodes, a read's median hardly moves, but its p99 goes from
0.8 to 22 ms.

The guess was that reads wait behind threads that build deltas, and that giving those threads 20 ms
scheduler slices would let a read preempt them (`5550901`). One run each with 300 light clients gave a p99 of
16 ms with it and 9 ms without, so it was removed. Lowering those threads' priority is the next thing to
try. An unprivileged thread cannot raise it again, so that needs a separate pool.

## A mistake in the benchmark
With the background load on, one of its branches became the repository's default, so the nodes did not
prepare the merge and built only the records that were asked for. Runs with and without the load then
differed by about 3 CPU-seconds. The storm's branch is now the default.

## TLS
TLS and tokens add 38 ms of server CPU to a sparse checkout, and the peer's cost hardly changes. A profile
showed 13 ms of that in libcrypto; the rest was not traced. A sync opens a connection for each concurrent
request, each with a handshake, so session resumption or fewer connections would be the first things to try.

## A journalled file system
Weir makes the files durable before it replaces the index, and Git does not sync them at all
([file-writes.md](file-writes.md)). 100 agents on one ext4 loop device write about 3 GB, and each
`syncfs` waits for the others' data too, so all ended together after 13 s. Git took 9.4 s. That was one
run. The wait was kept: without it, a power loss can leave old content in a file that Git calls clean.
