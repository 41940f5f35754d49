# The targets of 0.6.0

Each target that was set for this release, beside what was measured. The linked pages have the methods and the builds. Most runs on one machine shared it with builds and tests, at load averages of 50 to 700 on 32 cores. *Reserved cores* are ten of those, which ran nothing else.
*Not run* also covers a target that was only simulated, or measured only on a smaller case; its row says which.

## The full storm

On two-core VMs, with one site declared, `--agent` workspaces and TLS. The ratios decide, since the sets of VMs differ in speed.

| Target | Measured | Result |
|---|---|---|
| 3,000 agents: p99 within 2 times the floor's | [76, 83 and 86 s: 1.11, 1.22 and 1.30 times](storm-table.md#the-released-build). Earlier builds on other VMs: 1.23 to 1.79 times | Met |
| 200 agents: within 2 times the floor's | [5.2, 6.2 and 4.8 s: 1.98, 1.90 and 1.78 times](storm-table.md#the-released-build) | Met, narrowly |
| The same with default workspaces | [5.1 and 5.6 s: 1.92 and 1.72 times](storm-table.md#the-released-build). Not run with 3,000 | Met |
| 200 agents: 25 times faster than Git's 112 s | [10 times: 5.2 s against 53.7](storm-table.md#the-released-build) on the same machines, once. The worst storm is 18 times below 112 s | **Missed**: here 25 times would be below the floor |
| 500 machines within 1.25 times 100 | [496 machines: 1.34, 1.29 and 1.11 times](fleet-size.md#result). The floor: 1.19, 1.24 and 1.15 | **Missed** in two of three: slow VMs, and 0.45 s of handshakes at the one tracker |
| `art` on 200 machines: within 2 times the floor's | [27 s: 1.22 times](storm-table.md#the-released-build), once | Met |
| A voter loses power, and a tenth of the hosts fail: no healthy sync fails, and p99 grows by at most 30% | [3,000 agents: none failed, and p99 was 83 s against 76 to 86](storm-table.md#the-released-build), once, when the tracker's voter lost its power. 200 agents, with a paused voter and an earlier build: [9.0 s against 8.0 and 7.3](storm-table.md#200-machines) | Met. In the simulation of lone agents, [a lost tracker or a slow first host](piece-scheduler.md#faults-from-the-start-in-a-small-site) costs more |
| No site: p99 within 1.2 times the links' limit | [162 s: 1.04 times](storm-table.md#the-released-build), once. On slower voters, [209 s: 1.24 times](storm-table.md#with-direct-io-larger-tls-writes-and-a-new-order-of-admission) | Met; missed on voters that sent less than the 575 MB/s of the limit |
| No site: p50 at most 0.6 of p99, and 4 connections | [0.57, and 3.4](storm-table.md#the-released-build) | Met |
| Beside any storm, a small push in 1 s and a ref read in 0.2 s | [At most 0.68 s and 0.078 s at p99](storm-table.md#the-released-build) beside `full` on 200 machines. [1.16 s](fleet-size.md#what-stands-in-the-way) once on 496, and [2.6 s](studio-storm.md#with-bundles-on-200-machines) once beside the studio's | Met on 200 machines. **Missed** by single pushes in those two |

## One agent

| Target | Measured | Result |
|---|---|---|
| CPU time within 1.5 times the floor's | [1.67 times with a cached tree on reserved cores, and 1.36 without one on the busy machine](agent-floor-gap.md#the-result-on-full). [1.72 for `art-4gb`](agent-floor-gap.md#direct-io-for-large-files), once | **Missed** but for uncached trees: the status calls, leases, directories and stored pieces, each of which a promise needs |
| Bytes written within 1.1 times the files and the bytes received | [641 to 654 MB](storm-table.md#the-released-build), for about 515 MB of files and 90 to 98 received: 1.06 and 1.07 times. A default workspace writes 930 MB | Met with `--agent`. **Missed** by default: a pack holds each delta's base |
| 300 MB of memory, also for 12 GB | [112 MB for `full`, 249 MB for `art`; for 135,000 files, 188 MB of text and 305 to 312 MB with art; 290 to 312 MB for 9.6 GB in 112,500 files; 398 to 438 MB for 11.1 GB, before the last reduction](agent-floor-gap.md#memory) | Met for 40,000 files. **Missed** for 135,000 with art: about 0.7 KB for each file, and the buffers of long blobs |
| An idle disk within 1.3 times the tree | [1.08 to 1.18 times](agent-floor-gap.md#memory), without peers | Met |
| 100 agents on a busy disk: half the write requests, and faster than Git | [123,000 against 281,000; 8.0 s against 20.4](agent-floor-gap.md#100-agents-on-one-busy-disk) | Met, on a device with no limit of requests |
| A profile of `studio`: 0.3 CPU-seconds | [0.41 and 0.42, with a range of 0.32 to 0.55](agent-floor-gap.md#a-profile-of-studio), on reserved cores | **Missed**: the status of 57,725 files has a third, and the listing for `--clean` a fifth |
| The same: 25 MB written | [13 to 15 MB](agent-floor-gap.md#a-profile-of-studio) | Met |
| A second author tries to make the floor faster | [Five changes; the best saved 7 to 9%](storm-floor.md#a-second-authors-attempt) | Done |
| The choice of sources among 10,000 hosts, in a simulation | [Every healthy host finished](piece-scheduler.md#what-the-simulation-changed) | Done |

## Bundles

The agents that measure the nodes' CPU time are simulated clients of real nodes.

| Target | Measured | Result |
|---|---|---|
| 10 ms of server CPU time for a profile agent, or 1.5 times nginx | [3,000 agents, three voters and 9,000 watchers: 16 to 19 ms in first storms, and 11 and 12 in repeated ones](studio-storm.md#with-bundles-on-ten-cores), of which 2 to 3 are the idle cost. [One voter without watchers: 20, and 7.6 and 8.2](tree-bundles.md#results). [One voter's first storm is 5.5 times nginx's 4 ms](bundles.md#the-nodes-cost-measured-again) | **Missed**: libcrypto has a third, with P-384, and each voter cuts the short intervals, most of which have one reader |
| 3,000 such agents beside 9,000 watchers: p99 of 5 s | [8.3, 9.3 and 8.3 s](studio-storm.md#with-bundles-on-200-machines), with real agents on 200 machines | **Missed**: the agents' own cores need 5 s |
| A merge ten times the memory caches: 1.3 times the CPU time | [0.85 to 1.15 times](bundles.md#the-nodes-cost-measured-again). The page cache was not bounded | Met |
| An agent's bytes within 1.2 times the direct difference at p50, on all traffic | [0.76 to 1.08 with 16 agents](hard-traffic.md#sixteen-agents). Alone on PostgreSQL, [1.27 from a base of 30 commits, and at most 1.07 otherwise](hard-traffic.md#postgresql) | **Missed** for that move: its commits, and the ids of intermediate versions. Met for the others |
| Nodes send each piece 1.2 times to a site with peers, under a moving trunk | [31.7 MB for 33.4 MB of distinct pieces](hard-traffic.md#sixteen-agents), with `weir.peerNetwork`. With a site alone, [1.00 times behind a far link, and 3.5 and 3.8 near the node](hard-traffic.md#a-site-alone-and-a-limited-link) | Met with that setting, and for a far site. **Missed** near an idle node, by choice: it sent 3.5 MB/s, and its hosts share only in a burst |
| Nodes send at most twice the distinct content | [A moving trunk: 2.1 and 4.3 times. Empty machines: 0.9 and 0.7](hard-traffic.md#sixteen-agents). With a site alone near the node, 5.7 to 12.3 and 3.3; [far from it, 2.2 to 3.0 and 0.7](hard-traffic.md#a-site-alone-and-a-limited-link) | Met for empty machines with `weir.peerNetwork` or a far link. Otherwise **missed**: content is in several pieces, and a site's hosts near an idle node share only in a burst |
| p99 5 times as fast as Git on each kind of traffic | [A moving trunk: 15 and 10 times. Empty machines: 7 and 4](hard-traffic.md#sixteen-agents), on four cores and loopback. Behind 100 Mbit/s and 80 ms, [the trunk 5.5 and 7.5 times, old bases 7.7 and 5.8, PostgreSQL's empty machines 5.3](hard-traffic.md#a-site-alone-and-a-limited-link), once each | Met on the limited link, but three shared cores bind Git there, except for empty machines. **Missed** on loopback for PostgreSQL's empty machines, where the cores bind |
| 200 followers within 1.5 times the floor without a download | [2.8 s: 1.63 times](storm-table.md#the-released-build), once | **Missed**: 0.6 s pass before the first file |
| 8,500 watchers on 0.3 cores, none refused | [0.21 and 0.22 cores, and none closed](admission.md#measured); 0.53 with pushes | Met while idle |
| 80 ms of server CPU time for a shallow agent of stock Git | [99 and 84 ms in first storms, and 70 in a repeated one](bundles.md#the-nodes-cost-measured-again) | **Missed** in a first storm: the SHA-1 and the cipher of 31 MB |
| A lone small sync and `git blame` no slower than in 0.5.0 | [0.84 and 0.96 times](against-0.5.0.md#small-syncs-blame-and-cold-clones) | Met |
| A cold clone no slower | [1.00 times on 32 idle cores](against-0.5.0.md#small-syncs-blame-and-cold-clones), and [1.01 and 0.92 on four shared ones](agent-floor-gap.md#the-first-clone-against-050) | Met, within the noise |
| Fewer mechanisms that move objects | [Eleven in place of thirteen](tree-bundles.md#count) | Met |
| Fewer lines in them | [10,903 in place of 7,694](tree-bundles.md#count) | **Missed**: the cutter and the cache of trees stayed, and the client's chain is new |
| Mounts use bundles | [Their trees do](virtual-reads.md#against-bundles) | **Missed** for blobs, by choice: by id a job that reads 40% downloads half as much |
| One stream for each host store announces commits and plans | [One watch for each store and set of patterns](following.md#without-increments) | Met for commits. **Missed** for plans, which depend on each follower's HEAD |
| Clients and nodes of 0.5.0 work during a rolling upgrade | [They did, under a checker](check-storm.md#the-promises) | Met |

## Offices

Real programs on an emulated network: an office is 80 ms away, behind 100 Mbit/s. [offices.md](offices.md#the-targets) has every row's measurement.

| Target | Measured | Result |
|---|---|---|
| Copies across the link for one asset, a restart and a cold edge: 1.2, 1.5 and 2 | 1.04, 1.05 and 1.19 | Met |
| The morning within 1.3 times a local network | [1.03 times (0.94 to 1.15) in eight pairs of 16 syncs](offices.md#the-morning); 23 KB cross the link. A lone sync adds one round trip: 0.31 against 0.22 s from a month, 0.18 against 0.10 s from a day | Met for the office. A lone sync misses the ratio by its barrier |
| Round trips of a submit, a push and a lock: 3, 3 and 2 | Slopes of 3.1 and 3.6; 2.1 and 2.2; 2.3 and 2.1. [The edge's log](few-steps.md#measured) has 3, 2 and 2 requests | Met, within the noise of the slopes |
| A submit with voters 40, 110 and 150 ms apart: 1 s | 0.91, 0.93 and 1.38 s at the three sites; 1.02, 1.00 and 1.46 s in an earlier run | **Missed** at the far site: [its trace](degraded-voters.md#a-submit-across-three-sites) has 1.24 s of round trips, in three barriers and two commits |
| The same with the middle one down: 2 s | 1.74 s | Met |
| A submit with fsyncs of 20 ms: 0.6 s | 0.36 s, and 0.58 s at most | Met |
| A ref read with fsyncs of 1 s: 0.1 s | [0.11 s with the client's start](resume.md#ref-reads-under-1-s-syncs). Under 20 operations a second, [none fails, and the median is 1.2 to 2.3 s](degraded-voters.md#measured) | **Missed** under writes: a read waits for the syncs that publish the staged entries |
| A sync with one faulty voter: 1 s more | [The slowest](degraded-voters.md#measured), against a median of 0.05 s: 0.4 to 1.0 s with fsyncs of 0.2 s, loss or flapping; 1.0 to 1.9 s when starved; with fsyncs of 2 s, 2.1 to 2.8 s in the first 8 s and under 0.7 s later | **Missed** when starved, and until a very slow disk is noticed: a first request is hedged after 2 s |
| A submit with one faulty voter: 1 s more | [The slowest](degraded-voters.md#measured), against a median of 0.15 s: 1.0 s with loss; 2.0 s flapping; 2.3 to 5.7 s starved; 2.3 to 3.7 s with fsyncs of 0.2 s, and under 0.7 s once those are noticed; 3.3 to 9.2 s with fsyncs of 2 s | **Missed**: [a submit that has reached the faulty voter waits for it](degraded-voters.md#what-stands-in-the-way), since writes are not hedged |
| A push of 1 GB in 92 s, and then a local download | 87 to 89 s, and 109 s while other tests shared the emulator's cores; 0.2 MB cross the link | Met |
| A new edge serves by itself within 1.25 times its download | 1.25, 1.30 and 1.69 times, at 7.3 million objects | **Missed**: the indexes load after the last tail. Not run at 122 million |
| The scripts of seven failures of sites pass, or stricter tests | [All seven pass](offices.md#the-seven-scripts), with their sites declared or `resume` added | Met |
| The fault checker runs with sites, latency and degraded nodes | The groups `sites` and `offline-office` of `test_faults.py`: a lost site, slow syncs, a starved voter, a lossy and a flapping link, and a cut-off office | Met |
| A voter with a slow disk, link or CPU fails `/readyz` and hands on stock Git's requests | [A disk does both](offices.md#what-is-missing). A slow link hands on only writes, and a starved voter nothing | **Missed** for a link and for CPU time: those look like a distant or a busy voter |
| `weir-server resume` loses nothing | [55 declarations under faults lost none of 1,419 updates](check-offices.md#promises) | Met |

## The Windows client

Everything ran under Wine, and nothing on Windows.

| Target | Measured | Result |
|---|---|---|
| A sync opens each file once | [3 handles if forced, and otherwise 4](check-windows.md#handles-for-each-changed-file) | **Missed**: the inspection, the removal and the creation each need one |
| It starts no process for a file | [4 processes for 40,000 files](windows-client.md#counts) | Met |
| The cause of stalled uploads | [The test takes 11.6 s with `select()`, in place of 78](windows-client.md#uploads-stalled-in-curl_multi_poll) | Fixed; the missed event was not traced |
| No name leads outside the workspace, and the guides run as written | [An independent check](check-windows.md) found ten faults, which are fixed | Met under Wine |
| The suite takes under five minutes | [134 to 138 s](check-windows.md#the-suite) | Met |

## Daily work

With Git 2.56, and a profile of 60,000 files in a tree of 2 million.

| Target | Measured | Result |
|---|---|---|
| `git status`, `add`, `commit` and `switch` in 0.15 s | [0.02, 0.06, 0.06 and 0.08 s](check-daily-work.md#on-reserved-cores) | Met |
| `git stash` and a rebase in 0.5 s | [0.31 and 0.28 s](check-daily-work.md#on-reserved-cores). [At 2 million commits, 0.59 and 1.9 s; with only the trunk's refs, 0.57 and 0.45](two-million-commits.md#daily-commands) | Met with a short history. **Missed** at the studio's: the rebase's `git fetch` reads the commit of each of 200,000 refs. The stash was not traced |
| `git status` after a sync with 500,000 files in 0.3 s | [0.42 s (0.35 to 0.44)](check-daily-work.md#on-reserved-cores) | **Missed**: Git writes the whole index again in 0.17 s, and hashes all its names in 0.10 s |
| A path's first 100 commits of 2 million in 0.2 s | [0.13 s; one of 180 files took 0.34 s, and the others at most 0.17](two-million-commits.md#a-paths-history), on reserved cores | Met, but for that one query |
| A blame of 500 revisions in 1 s | [0.53 to 0.92 s for a generated file of 3,510 lines](two-million-commits.md#a-paths-history), at 2 million commits. [Files of git/git](path-history.md#results) took up to 2.5 s under load, with revisions not counted | Met |
| `weir log` and `weir blame` equal Git's | [All 670 blames, all 1,296 logs of two histories, and 233 of 240 logs of a third](check-daily-work.md#copies-in-weir-log) | **Missed** for 7 logs: the search for copies is bounded |
| `weir edit` in 0.3 s | [0.05 s](check-daily-work.md#on-reserved-cores) beside 1,000 locks, and [0.07 s](two-million-commits.md#daily-commands) at 2 million commits | Met |
| `weir submit -m` in 0.3 s | [0.27 and 0.30 s, and 0.33 at most](check-daily-work.md#on-reserved-cores). [At 2 million commits, 0.64 and 0.68 s; with only the trunk's refs, 0.38 and 0.40](two-million-commits.md#daily-commands) | Met at the median with a short history. **Missed** at the studio's: `git push` spends 0.3 s on 200,000 local refs, and about 20 processes run in sequence |
| A cached open in a mount in 25 µs | [53 to 71 µs; 5 to 8 with `weir.trackOpens=false`](cached-opens.md#measurements) | **Missed** by default: only a request for each open finds every mapped file. Met for an agent's mount |
| The scripts of 20 reported faults pass | [All 20 did](check-manual.md#the-reported-faults) | Met |
| An import of 0.5 GB/s on ten cores | [0.41 GB/s with TLS, and 0.50 and 0.51 without](import.md#on-ten-cores), with the client on the same ten cores | **Missed** with TLS: 19 CPU-seconds for each GB, of which the client has 5.4. Met without |

## Sign-in and the web interface

| Target | Measured | Result |
|---|---|---|
| 9,000 sign-ins in ten minutes do not slow pushes | [p50 rose from 160 to 162 ms, and p99 from 191 to 199](sign-in.md#cost), in three runs of 600 at that rate, with the load on its own cores. On shared cores, 9,000 raised p50 by 15% | Met, but for 2 to 3 ms |
| `archive` equals `git archive` | [4,281 members of four trees do](check-web.md#targets) | Met, but **missed** for `export-subst`, which is refused |
| Users' content never runs, the cookie serves no other origin, and only readers see a repository | [An independent check](check-web.md#targets) found the browser's cache and disguised names, which are fixed | Met in Chromium |
| `user disable` acts as soon as a revocation, and no secret is in the state | [The next request was refused, and no file of a node had one](check-web.md#targets) | Met |
| `raw` streams 4 GB | [4.1 GiB in 6.0 s, with the right checksum](downloads.md#measurements) | Met |
| A page's data in 0.2 s at p99, on an idle node | [At most 0.14 s, for a history](two-million-commits.md#the-web-interface), at 2 million commits. The slowest of 600 histories took 0.43 s, and a node's first search 0.28 and 0.30 s | Met at p99. **Missed** by the first search, which reads every tree: 2 to 3 CPU-seconds |
| A commit of 40,000 files and a directory of 100,000 entries open at once | [A page takes 12 to 36 ms](web-interface.md#times) | Met |
| A page's data in 1 s beside a storm | [At most 0.74 s, but 1.6 to 3.9 s for the slowest search of file names](studio-storm.md#the-web-interface-beside-it), beside 3,000 simulated agents on five cores | **Missed** by that search, which reads every tree again after the merge. Met for the other views |
| Browsing does not slow a storm | [p99 of 15.3 and 17.0 s against 13.5 to 16.5](studio-storm.md#the-web-interface-beside-it), with one person at each voter. With one core for each voter, 4.5 and 5.3 s against 3.8 | Within the noise for 3,000 agents. **Missed** where the voters' cores bind: each voter's search reads every tree |

## Tests and upkeep

| Target | Measured | Result |
|---|---|---|
| `scripts/test --quick` in three minutes | [2.2 minutes](test-loop.md#whole-runs) | Met |
| `.ci/run` in 25 minutes | [20 minutes on a new clone](test-loop.md#whole-runs), with a warm compiler cache | Met |
| One case library; stored data in place of four old releases | [One of about 680 lines, and seven archives](test-loop.md) | Met |
| Conditions in place of fixed sleeps | [242 of 283 stay](test-loop.md#one-case-library) | **Missed**: they time a fault, or a period in which nothing may happen |
| No pack is cut while the object store hangs | [The segment's object stays while a node reads it](bugs/stalled-pack-loses-segment.md) | Met |
| Fewer known issues | 60 scripts with `# Known issue`, against 63 in 0.5.0 | Met |
| Debian 13's etcd 3.5 | [No package was available](resume.md#etcd-35) | Not run; the server still refuses it |
| The lines of `src/` for each feature | [Net lines](source-structure.md#lines-for-each-feature): storm 7,528, bundles 1,974, offices 4,736, Windows 6,113, daily work 6,953, sign-in and web 5,344, upkeep 1,437. In all, 49,810 were added and 15,725 removed up to c1715dda | Counted; `src/` grew by 24% |
| Split classes, one sync, one outcome of a push, standard names, no code for old upgrades | [The sync, the outcome and five of eight classes](source-structure.md#files-with-several-jobs) | Met in part: `Remote`, `Repository` and `Node`, two meanings of "history" and "clone", and four small branches for old programs stay |
| An independent check of each feature | [The storm's path](check-storm.md), [offices](check-offices.md), [daily work](check-daily-work.md), [Windows](check-windows.md), and [sign-in and the web interface](check-web.md) | Done |
| Sanitizers and fuzzers on the new code | [A first run](review-0.6.0.md#sanitizers-and-fuzzing), [a second](fuzzing.md#the-code-of-release-060) that found one leak, and [a third](fuzzing.md#after-the-last-fixes) with no finding: 346 test runs under TSan, 192 under ASan, 18 fuzz targets and 40,000 mutated requests | Done, up to bf7b1018 |
| The recorded run under load and faults, after the last fixes | [One run](../docs/guarantees.md#the-last-run) has an upgrade from 0.5.0, sites, hosts that serve each other, bundles and sign-in. [Earlier ones](check-0.6.0.md) found two slow reads of an edge, which are fixed | Met: no violation |
| Data, backups and workspaces of every release open whole | [40 tests, and what they omit](check-0.6.0.md#data-of-earlier-releases) | Met |
| `common-paths` against 0.5.0 | [Ratios of 0.83 to 1.05, and 1.25 for `git commit`](against-0.5.0.md#common-paths-again). [A series with the released source](against-0.5.0.md#common-paths-with-the-released-source) had only one undisturbed pair | Done; `git commit` runs as many instructions as with 0.5.0 |
