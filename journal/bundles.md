# Bundles

## Problem
A node assembled each agent's checkout slices from memory caches: 36 to 50 CPU-ms for a profile agent, where a static file server needed 7. A merge that
did not fit the caches cost six times as much, every node built the same deltas, and hosts shared bytes through a second planner.
A simulation on real and generated histories had chosen the ranges: aligned power-of-two intervals by profile, at 1.0 to 1.2 times the direct difference.

The last commit whose nodes serve both designs is 84b97372. The last client with slices is 2114a1cb; the clients with slices below were built from slightly earlier commits.

## Names: a key, with a digest beside it
| Option | Verdict |
|---|---|
| A piece is named by its digest | A plan must wait for every build, or be polled by 3,000 agents. A lost piece needs a stored recipe, and another encoder version loses the name |
| **A piece is named by its recipe: pairs of trees and ranges** | Chosen. The cut needs only sizes, so the plan comes before any build, three voters build one bundle in parallel, and any node rebuilds any piece. Expiry is one lookup of the key's trees |
| A key of (root trees, profile name, index) | Shorter, but a node must resolve the name and cut the whole bundle first, and private cones get nothing |

The digest checks copies between nodes, and a plan lists it once it is known. Hosts still use the node's signature on each piece, which needs no second
request while a build is cold. That digests would save them measurable time is not shown.

## Codec: deflate stays
One core, libdeflate level 6 against zstd, on the blobs up to 256 KiB of real updates. Cells are KiB, and milliseconds to decode.

| Input | Deflate, each | Deflate, 32 KiB groups | zstd 3, 32 KiB | zstd 3, 1 MiB | zstd 9, 1 MiB |
|---|---|---|---|---|---|
| 188 short deltas of 500 commits of Flax | 58; 0.6 | **46; 0.2** | 48; 0.1 | 46; 0.1 | 43; 0.1 |
| 40 long deltas of those | **627; 3.0** | 621; 2.8 | 640; 1.4 | 627; 1.3 | 602; 1.2 |
| 438 short deltas of 200 commits of Weir | 153; 2.0 | **113; 0.6** | 118; 0.4 | 109; 0.3 | 102; 0.3 |
| Weir's 3,153 files, whole | **4,024; 33** | 3,243; 20 | 3,484; 12 | 2,914; 15 | 2,550; 8 |

On deltas zstd gains at most a tenth of the bytes, and under a microsecond for a short one. On whole text it gains 28 to 37%, but a default workspace must then deflate each blob for
its pack: 63 ms against the 25 saved. A node would also have to recompress what it now copies. So a piece is a message of records, and one reader serves pieces and answers by id.
A second record kind for the snapshots of `--agent` clones would gain that third; it is not built.

## The cut
1. **Greedy, in directory order.** It failed the test in which a host with a profile takes a merge from hosts with the whole tree: no key was equal.
2. **Each directory cuts its own pieces, and leaves a small rest to its parent.** Pieces within a subtree are then the same for every cone, snapshot and merge.
   Profiles of many small directories still get pieces of their own, which the simulation had shown to be right (29 times the bytes otherwise).
3. **A new blob at its full size** made a cold clone of `full` 624 requests, against 103 with slices. Every blob now costs a quarter of its size.

## Results
A shared machine under a load average of 100 to 400, so CPU time, bytes and counts are the evidence. Nodes had two cores, and TLS.

**Profile agents.** The preset `studio` with 4,000 commits, one voter, 300 light agents with `tree:0` and 1,000 bases, in successive storms on one node.

| Design | Server CPU-ms for each agent | KB | Requests |
|---|---|---|---|
| Slices | 17.6, 16.6; 18.8 and 23.4 in the first storm | 497 | 12.8 |
| Bundles, each piece a request | 11.6, 14.4 | 496 | 15.6 |
| Bundles, the smallest pieces inside the plan | 10.9; 15.4 in the first storm after a restart | 496 | 9.3 |

These ran with the first cut. Inlining gains requests, and its CPU gain is within the noise. The target of 10 ms is missed. In a profile without inlining, the plan and the pieces were 7.5% of the
samples, and the tree plan and tree slices 28%; libcrypto had 19%. **Trees are not in bundles yet**, and are the next step: they arrive through the history
transfer, which would have to apply edits through intermediate trees.

**Whole tree, and a small cache.** The preset `full` (a merge of 96 MB), three voters, six light agents, one run each. With so few agents the figures include much idle cost.

| Server CPU-ms for each agent | `cache.slices` of 1 GiB | Of 10 MiB | Ratio |
|---|---|---|---|
| Slices, 97 requests | 472; 1,253 when cold | 2,734 | 5.8 |
| Bundles, 223 requests | 492, 500 | 503; 635 after the restart | 1.02; 1.3 |

With a warm cache that holds the merge, bundles gain a whole-tree agent nothing: sending is the cost.

**One real client against cold nodes.** `full`, three voters, two alternating runs. Cells are client CPU-s; server CPU-s; MB; requests.

| | Slices | Bundles |
|---|---|---|
| Sync of 300 commits | 0.21 to 0.23; 0.12 to 0.13; 0.50; 7 | 0.21 to 0.22; 0.10 to 0.14; 0.50; 5 |
| Sync of the merge | 3.2 to 3.5; 3.3 to 3.7; 95.7; 92 | 3.0 to 3.2; 3.4 to 3.9; 95.6; 214 |
| Clone, with the second cut | 3.5; 1.4 to 1.7; 291; 103 | 3.8 to 4.0; 2.4 to 2.6; 291; 624 |
| Clone, with the third cut; three runs | 3.5 to 4.2; 1.6 to 2.0; 291; 103 | 3.8 to 3.9; 2.4 to 3.1; 291; 247 |
| Clone, after the builder stopped copying whole blobs three times; not alternating | | 3.6 to 4.0; 2.0 to 2.2; 291; 247 |

**The first clone of a snapshot costs the nodes about 0.5 CPU-s more** for 291 MB, since they also hash and write each piece. Its wall time was 3.3 to 4.8 s with slices and
3.5 to 7.6 s with bundles, on cores that other work shared, so that it is no slower is not shown. Sending a new piece before it is hashed and stored would take that work out of the wait.

**Hosts.** Four `--agent` workspaces of `full`, 1 to 900 commits behind the merge, synced at once with transfer between hosts. Each received 96 to 99 MB in all, and the nodes
sent 103 MB: 96.9 to the first, and 0.9, 0.9 and 4.6 to the others, for their own intervals.

## Wrong guesses and open ends
- A merge's own change list is nearly empty, since its parents have its objects. An update's size therefore counts the commits that it merges.
- An unreadable intermediate version would have failed syncs that do not need it. A piece that cannot be built is now `not_found`, and the client asks by id.
- A limit on builds that waits when a thread resumes can deadlock on the record cache's lock. A resumed build takes its slot at once, as admission does.
- Reusing a branch's whole pieces for its merge fails as soon as the trunk has changed one file of each. So deltas are also reused from the record cache, and every voter computes them at the push.
- [Trees in bundles](tree-bundles.md) continues this entry, with the digests' removal, longer snapshots and lists of mid-sized blobs. The tracker's cost with thousands of those blobs is not measured.

## The nodes' cost, measured again
Light agents and TLS, with the nodes on two cores, at a load average of 75 to 250. Cells are server CPU-ms for each agent, and include the idle cost.

**Small pieces are not worth a copy.** The earlier figures for profile agents were of one voter. With three, 1,000 agents of `studio` with `tree:0` and distinct bases cost 35 ms each in a first storm, and not 15.
The median inlined piece has 4 KB, and a voter asked its owner for two of three. Hundreds of plans did so at once on eight threads each, so the voters opened about three TLS connections to each other for each agent.
Slow owners then timed out, and most pieces were built twice anyway. Now a voter builds an inlined piece of up to 64 KiB itself.

| One first storm each | This machine's OpenSSL configuration, with P-384 | OpenSSL's default, X25519 |
|---|---|---|
| Three voters, which copy small pieces | 35.5 | 39.0 |
| **Three voters, which build them** | **25.2** | **21.0** |
| One voter | 14.7 | 10.3 |

The target of 10 ms is missed. Each of three voters cuts the same intervals for a third of the agents, and their idle cost is 2.5 ms of it. Cuts have 16% of the samples, builds 16% and deflate 10%.
One voter's storm has no single cost but the key exchange. An edge still copies every piece, with as many connections.

**Beside nginx.** One voter served a first storm of 300 such agents, each with one connection, 6.1 requests and 464 KB. nginx 1.22 served 300 `curl` processes six cached files of that total, with TLS 1.3, AES-128-GCM and P-384.
In three alternating pairs at a load average near 200, the voter took 21.0, 21.8 and 23.3 ms an agent, and nginx 4.0, 3.8 and 4.0: **5.5 times**. nginx checks no token, reads no ref and builds nothing.
The 8 ms of [a repeated storm](tree-bundles.md#results), from another run, would be twice nginx.

**A merge ten times the cache.** `full`, whose merge has 96 MB of pieces, with 24 whole-tree agents and one voter, in two alternating pairs. The ratio is 0.85 to 1.15, against a target of 1.3.

| `cache.slices` | First storm, with the builds | Repeated |
|---|---|---|
| 1 GiB | 346, 329 | 199, 190 |
| 10 MiB | 292, 325 | 206, 219 |

With all caches bounded, `cache.memory` of 10 MiB cost 343 and 191, and 4 GiB 328 and 177, in one pair: 1.05 and 1.08 times. The page cache was not bounded.

**A shallow agent of stock Git** receives 31 MB. It cost 99 ms in a first storm of 40, 84 in one of 200, and 70 in a repeated one, with [one system call for many TLS records](admission.md#one-system-call-for-many-tls-records).
The target of 80 is missed in a first storm. libcrypto has 37 to 43% of the samples: the pack's SHA-1 and the cipher.

**Art.** In the storm of 200 machines a voter used 44 CPU-s during the download, so I suspected that the push had not built the pieces. It had. With `art` at 2 GiB, three voters built 203 MB in the 10 s after the branch's push, for 4 CPU-s,
and 1 MB during the first sync. That sync cost them 0.84 CPU-s for 386 MB of pieces and chunks, and later ones 0.71 and 0.88. At that rate the storm's 2.3 GB are 5 CPU-s over all voters.
The rest is the 10% of eight cores that a voter shows in every storm with a site, whatever its bytes, and is probably the benchmark's polls and pushes. Chunks are sent as they are stored, so they need no bundle.
