# Each byte crosses an office's link once, and a cut-off office still reads

## Problem
In release 0.5.0, behind 100 Mbit/s at 80 ms, a restart of the office's edge sent 14 copies of a merge across the link, a cold edge 21, and 50 users with one asset 4 to 5.5. Clients took a slow fill for a dead node, and asked a voter over
the same link. Edges chose the owner of a block among all edges worldwide. An edge that was cut off refused files that it had, after 130 s.

## Which nodes are near
| Option | Verdict |
|---|---|
| The time of a TCP connection, as before | Measured while the edge is down, it makes the voters near for five minutes |
| A setting on each node | A second statement of the site |
| **The site of the address in the node's URL** | Every node computes the same map from the replicated state. Names are resolved in the background, and an unresolved node shares with nobody |

The client gets its site's nodes in a header of the node list, since the released decoder refuses a longer body. A site that has every node sends none, so a cluster inside one farm behaves as before.

**How long to wait.** A wait of 30 s in each request would cost each command 30 s while an edge is lost. So the time of the first failure is in the workspace's node file, and the wait is counted from it. A client that has never reached its site's nodes does
not wait, since it may be behind a proxy. Refs and single files do not wait at all: a mount must not hang for 30 s to save kilobytes.

## Keeping bytes
The cache is keyed by position in a segment. A merge changes positions, and a push has none yet.

| Option | Verdict |
|---|---|
| Key the cache by object id | One file or index entry for each small blob, and a new protocol between edges |
| An index from ids to old positions, read at a miss | Lost at a restart, and invisible to the other edges |
| **Copy each entry to its new position, in the background** | One mechanism for merges and pushes. It costs a local copy for each merge |

A checksum of 32 bits cannot authenticate a client's bytes, so the id of each pushed entry is computed from its content. Pushed deltas are not kept.

**A wrong guess:** that the background copy always wins its race. The ten segments of a 20 MB upload were merged just as the colleague synced, and 4.7 MB crossed the link again; after a push of 1 GB, 36 MB did. A remote edge's fill now waits
up to 2 s for pending copies, and a copy whose segment was removed meanwhile is repeated. The two changes were not measured apart.

With two edges, the owner of a block is usually not the one that forwarded the push. So a remote edge asks its neighbours for cached bytes before it asks a voter, at one local round trip for each MiB.

## Pieces or whole files
A piece of a bundle has deltas, from which the stored bytes of a blob cannot be rebuilt. An edge that had served a commit as pieces could therefore not serve one of its files by id, nor a sync from another base. That defeats offline reads, preloading and kept pushes alike.
So a remote edge builds a piece itself whenever it has all its blobs. In a site with offline reads it always does, and fills whole blobs for it. What that costs on edited text was not measured.

For the same reason a preload takes the small files of every commit between two tips: the ends of a bundle's intervals lie there.

## Offline
| Question | Choice, and why |
|---|---|
| Where to refuse | In `read_current_state`. Every ref read and every "unknown" already passes it, so no route needs a list of what is safe offline |
| Which nodes | Only those in a declared site. Others keep waiting 10 s for a barrier, as scripts and proxies may expect, and [2 s in a long outage](overload.md#a-long-outage-of-the-quorum) |
| When | After 5 s on the node, and 10 s for the client, so that a slow election fails no command |
| Expiry | As of the last quorum. Tokens from sign-in last an hour, and none can be renewed offline |
| An unknown token | `unavailable`. It may be new, and Git erases a credential that is called invalid |
| The client's other nodes | One parallel probe of 0.5 s. At 2 s each, 43 nodes would take 86 s (derived) |
| A restart | The last quorum is in a file, with the log position. A state behind that position proves nothing |

Stock Git shows no body of a 503, so an offline node answers its ref listing with an error packet.

## Measured
`bench/run office`, one run of each case unless it lists more, on four cores of a machine with a load average of 110 to 160. The emulator's router is a Python process on those cores, so the bytes are reliable and the times are not. The changes were not measured one by one.
The figures of 0.5.0 are from earlier scripts with the same scenarios and a router in C++.

| Case | 0.5.0 | Now | Target |
|---|---|---|---|
| 50 users, one asset of 80 MB | 4 to 5.5 copies | 1.04 | 1.2 |
| The edge restarts under 16 syncs of 40 MB | 14 | 1.05 | 1.5 |
| A cold edge, beside its history | 21 with it | 1.19 | 2 |
| The morning: 16 bases of 1 to 30 days, 21 MB of changed files | Not run | 30 KB cross the link. p50 3.6, 3.2, 2.8 and 5.0 s; without the link's latency 2.5, 2.9, 3.6 and 4.1 s | 1.3 times |
| A push of 1 GB, where the link needs 80 s | 116 s | 99 s and 103 s | 92 s |
| The colleague's download | 101 s | 4.0 s, and 0.2 MB cross the link | Local |

The morning's four alternating pairs give ratios of 1.47, 1.12, 0.79 and 1.24, so the noise is larger than the target's margin.

**The push misses its target.** One of 400 MB, where the link needs 32 s, took 51 and 49 s, and 49 s with the build from before these changes in between. So the excess of 17 to 23 s hardly follows the size, and keeping the bytes does not cause it. [Its cause](#a-large-push) was found later.
After that earlier build's push, 423 MB crossed the link again, in 42 s; now 0.04 MB, in 1.2 s.

The earlier scripts, with their sites declared, one run each:

| Script | 0.5.0 | Now |
|---|---|---|
| `git pull` of 1,500 files after a merge of segments: through the edge; from a voter | 34 s; 2.5 s | 1.9 s; 2.2 s |
| 200 MiB inside the main site: MiB that enter two idle offices | 140 | 0 |
| 16 users, 8 assets of 50 MiB: copies; sync p50 | 2.3; 80 s | 1.0; 36 s |
| 6 s after the link fails: a cached file; a refusal | Both fail after 130 s | 0.1 to 0.7 s; 4.5 to 5.3 s |

## The fault run with sites
The first runs used the other groups' retention of 5 s, and the second one failed: a push landed as the office was cut off, its repetition came 13 s later, and it was rejected as stale. The log keeps a push's nonce only for the retention period
([repeated-requests.md](repeated-requests.md)), so the group now runs with 60 s, as `lost-responses` does, and the guarantee states the limit. Reporting every such rejection as unknown was considered and not built: with a retention of 5 s it would fail ordinary lost races too.

A model that had not written the run checked that change. The group `lost-responses` has the same retention for the same reason, the default of 14 days outlasts any outage, and no other limit differs.

**A `.git` came back.** In one of nine outages of `cut-off-office`, a client deleted its workspace after a failed checkout, and a `.git` that was no repository appeared at its path within 0.5 s of the link's return.
The fault was then left out of the test suite, which was the wrong response, and it is in it again. Deleting a workspace at each request of a renewal of pins, and refusing each request of a clone, did not reproduce it: the tests had no site, and their proxy drops the header that names one.
Three runs of 13 outages with 20 clients, with a listing of any such directory, caught it once: it held only `weir/site`. The daemon's renewal of pins, which is meant to write nothing in the repository, saved the site's statistics when it ended, and created the file's parents.
Background fetchers now leave that file alone. `test_removed_git_directory.py` fails without the fix.

## A large push
Six uploads shared the link, so they ended together, and each then spent four round trips without sending: the answer, the edge's choice of a voter for `missing`, that request, and the choice for the next upload.
An upload is cut into 200 requests whatever its size, so the link was idle 33 times: that is why the excess was constant. The oldest request also had to end before another began, and one connection sometimes crawled at 0.3 MB/s for seconds.

| 400 MB; with their headers the link needs 33.3 s | Seconds, each run |
|---|---|
| 6 requests, oldest first, as before | 45.1, 46.0 |
| The same, started at intervals of a sixth of a request's time | 49.8 |
| 9 or 12, oldest first, of which 6 upload while the others ask | 46.9; 39.2 |
| 12, oldest first | 43.5 |
| 6, whichever ends first; with those intervals | 43.2; 41.3 |
| 8, whichever ends first | 39.1 |
| **10, whichever ends first** | **39.9, 40.3** |
| 12; with at most 8 uploading | 39.6, 41.6; 40.2, 39.2 |

From 8 on the options differ by less than the noise, so the one without a second limit was chosen. An interruption now repeats up to 5% of an upload in place of 3%.
**A wrong turn:** three rounds of these runs measured one stale build, since the upload runs in `git-remote-weir` and only `weir` had been rebuilt.

## The targets
Measured again with the fixes of [the independent test](check-offices.md), on four cores of a machine with a load average of 90 to 660, with data on a tmpfs. One run each unless more are listed. Syncs were delayed with a seccomp filter, for etcd too.

| Benchmark | Target | Result | Verdict |
|---|---|---|---|
| Copies: one asset; a restart; a cold edge | 1.2; 1.5; 2 | 1.04; 1.05; 1.19 | Met |
| The morning, against a local network | 1.3 times | Not run again. [Before](#measured): 0.79 to 1.47 in four pairs | Undecided: the noise exceeds the margin |
| Round trips of a push, a submit and a lock: the slope of the least of 6 times, at 80 and 200 ms | 3, 3, 2 | 2.1 and 2.2; 3.1 and 3.6; 2.3 and 2.1 | Met, within the noise of the submit's slope |
| A submit with voters 40, 110 and 150 ms apart: the median of 6 at each site | 1 s | 1.02, 1.00 and 1.46 s | Missed at the far site, whose every barrier takes 110 ms; borderline at the others. Not traced |
| The same with the middle one down | 2 s | 1.74 and 1.74 s | Met |
| A submit with syncs of 20 ms, under 20 operations a second | 0.6 s | Median 0.36 s, slowest of 19 0.58 s | Met |
| A ref read with syncs of 1 s | 0.1 s | Without writes, [0.11 s with the client's start](resume.md#ref-reads-under-1-s-syncs). Under that load, 170 of 346 fail | Missed under writes: a read waits until its own member has every staged entry, and the writes exceed what such disks commit |
| The slowest sync with one faulty voter; 0.06 s with none | 1 s more | Syncs of 0.2 s: 0.8 and 1.0 s. Of 2 s: 2.1 s. 5% of a CPU: 1.2 and 0.9 s. 5% loss: 0.5 and 0.4 s. Flapping: 0.6 s | Missed with syncs of 2 s, and narrowly when starved. Not traced |
| The slowest submit; 0.14 s with none | 1 s more | 3.8 and 1.8 s; 2.9 s, or 9.7 to 12.6 s on the queue's voter; 3.8 and 4.0 s; 1.7 and 1.0 s; 2.0 and 2.2 s | Missed: see below |
| A push of 1 GB | 92 s | 87.5 and 87.2 s, with the earlier build at 93.8 s between them. 89.2 s in another run, and 108.5 s while ten other tests shared the emulator's cores | Met |
| The colleague's download | Local | 2.3 to 4.3 s; 0.2 MB cross the link | Met |
| A new edge on 1 Gbit/s: 120,000 commits, 7.3 million objects, 892 MB | 1.25 times 7.1 s | 8.9, 9.2 and 12.0 s: 1.25, 1.30 and 1.69 | Missed narrowly: the indexes are loaded after the last tail has arrived, in 3 CPU-seconds. Not run at 122 million objects |

Two figures are for a faulty follower and a faulty leader, for 15 s each. The rows for faulty voters, slow syncs and three sites were [traced and measured again later](degraded-voters.md), which corrects the causes that this section gives. [The morning](#the-morning) was decided later too.

**A submit and a degraded voter.** It takes two slow syncs, 2 s of persistence and a round of the other voters to call a voter degraded, which is about 10 s with syncs of 2 s. Submits that reach it before then wait that long.
They had waited for 20.4 to 21.9 s in four faults, since nothing ended a call in progress. Also pausing that voter's keepalives gained nothing (10.5 to 12.5 s), and was dropped.
A voter that runs for 10 ms in every 200 stays below the limit of 200 ms, so by reading it is never degraded. The target needs a hedged submit: after a second, send the same nonce to the next voter. That was not built.

## The morning
Pairs of whole runs could not decide it: 16 syncs on three or four shared cores take 2.5 to 3.5 s, and follow the machine's load. So one cluster ran the morning once, with its requests counted, and then alternated the link's latency under copies of the same workspaces.

The first morning took 2.7 s at the median, and 23 KB crossed the link. The voters got no request for content. The 16 syncs made 296 requests to the edge, of which 40 took a barrier: one for the refs of each, and 24 checks of reachability.
A barrier costs one round trip, or two behind one in progress.

| Median sync, on three cores at a load average of about 200 | No latency | 80 ms | Ratios of the pairs |
|---|---|---|---|
| 16 at once, 8 pairs | 2.82 s | 2.84 s | 1.03 (0.94 to 1.15) |
| One, from a base of 30 days, 6 pairs | 0.22 s | 0.31 s | 1.23 to 1.60 |
| One, from a base of a day, 6 pairs | 0.10 s | 0.18 s | 1.55 to 2.22 |

The edge had built its bundles before those pairs. The link adds a constant 0.08 to 0.1 s to a lone sync, so the target holds for any that takes a third of a second. That round trip is the barrier without which refs could be stale.

## The seven scripts
The scripts that first showed the failures of 0.5.0 all pass, with their own router and limits. Their set-up gained the declaration of the sites, `--offline-reads` for the cut-off edge, and `resume` after the power loss. Each ran before and after [the changes for slow voters](degraded-voters.md).

| Scenario, and its limit | Both runs | The project's test |
|---|---|---|
| A cut-off edge serves a cached blob | In 0.1 s. Refs and writes are refused within 5 s | `test_a_cut_off_office_reads_its_content_and_refuses_the_rest`, which also checks the bytes and the refusals |
| A pull of 1,500 files through the edge, within 5 s and three times a voter's | 1.9 and 1.5 s, against 2.1 s | `test_the_bases_of_a_thin_pack_are_filled_together`: under 25 requests for 500 bases |
| The edge restarts under 16 syncs: 3 copies | 0.8, counted from 2 s after the push | `test_clients_wait_for_their_edge_while_it_restarts`: 1.5 copies |
| The same with a cold edge: 11 copies, with its history | 4.5 and 7.8 | `test_an_edge_that_loads_history_shares_what_it_reads_through`: 1.2 copies |
| A fetch of 200 MiB inside the main site: 20 MiB across the offices' links | 0 | `test_the_main_site_does_not_fill_through_an_office`: 1 MB of 26 |
| 16 users and 8 assets: 1.5 copies | 1.2 and 1.1 | `test_a_slow_fill_is_not_hedged_across_the_link`: 1.2 copies |
| A power loss with one dead voter: refs within 45 s | After 1.2 and 1.3 s | `test_a_majority_resumes_with_every_push`, which checks each push, with three and five voters |
| Syncs of 1 s on the first voter: a median submit of 3 s | 0.09 and 0.11 s | `test_degraded_voter.py` asserts where submits land, and no time. Only the fault group `sites` delays etcd's syncs too |

## What is missing
Each requirement of this work was compared with the programs and their tests. These are absent, or partial:

- A voter with a slow link stays ready and serves reads itself, since it looks like a distant site. One that lacks CPU time is not degraded at all, and only passes on the submit queue.
- A voter whose syncs take seconds forwards stock Git's requests only after their token's check, [which waits for its disk](degraded-voters.md#what-stands-in-the-way).
- A request takes one barrier, but a small submit is three requests and two log entries.
- Some checks of a voter's start [are outside `decide_start`](resume.md#decide_start), and its simulation has no recoveries.

## Not done
- Stock Git's fetches through a loading edge are not shared: they depend on refs.
- A new node's copy of the history index was timed only at 7 million objects. It is checked against checksums and the node's objects, and not recomputed.
- A cold edge fetches content once through its shared responses, and again into its cache when a later client asks.
