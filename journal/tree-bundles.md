# Trees in bundles

## Problem
With [blobs in bundles](bundles.md), a node still planned and assembled each agent's [tree slices](tree-slices.md) from its memory caches. They were 28% of its samples, and a profile
agent cost 10.9 ms against a target of 10. No two bases shared a slice, so hosts could not pass them on either.

The last commit with tree slices is 0b50f68b; the figures below are of 469ea38b, whose trees travel in the same way. 8b690182 is the first with trees in bundles.

## Options
| Option | Verdict |
|---|---|
| Tree edits inside the pieces of blobs | No. The client needs its trees to know which blobs it lacks, and an agent with all trees and one profile's blobs would share no piece |
| **A plan of their own for the same ranges, inside the history plan or from `bundle-plan`** | Chosen. One store, one route and one path between hosts serve both |
| Compose the edits, and hash only the final trees | No. A nested subtree has no id until it is hashed, and the next bundle names its bases by id, so composing needs paths in the format |
| Store the intermediate trees too | No. It needs no memory, but leaves garbage in every workspace |
| **Build every version in memory, and store what the target reaches** | Chosen. The memory is that of the built trees. It follows the update's size, about 100 MB for a clone of 2 million files (estimated) |
| A new cutter on the blobs' directory diffs, which would delete the cache of encoded trees | No. Those diffs look up the size of every changed blob, which a snapshot of all trees does not need, and stock Git's selection uses that cache too |
| Delete `tree-plan` | No. A client of 0.5.0 under `tree:0` would fetch all 79 MB of trees in each sync, and so would a new client from an old node. It now answers with stored entries, and is the fallback |

## Results
`studio` with 4,000 commits, one voter on two cores with TLS, simulated agents with distinct bases among 1,000, and no background load. The machine had a load average of 50 to 120.
The first storm follows a restart with an empty `bundles/`, and the second repeats it. Cells are server CPU-ms for each agent, with about 1 ms of idle cost.

| Agents | Design | First storm | Repeated | KB | Requests |
|---|---|---|---|---|---|
| 300 with `tree:0`, two alternating pairs | Slices | 18.8, 22.0 | 10.8, 9.8 | 437 | 8.8 |
| | Bundles | 20.4, 20.3 | **7.6, 8.2** | 464 | 6.1 |
| 1,200 with `tree:0`, beside other load on those cores | Slices | 13.9 | | 446 | 8.8 |
| | Bundles | **14.5** | | 477 | 6.1 |
| 200 with all trees, two pairs | Slices | 33.1, 31.9 | 14.5, 13.7 | 1,567 | 14.3 |
| | Bundles; the first pair with 8b690182 and stored blobs | 20.4, 28.2 | 9.8, 10.8 | 1,427 | 10.8 |

**The target of 10 ms is met only once the bundles exist.** In a first storm nothing is gained with `tree:0`: 1,000 agents have 32 profiles, and need 5,590 cuts, so most short intervals have one reader.
In its profile the cuts and builds of trees had 11% of the samples, and those of blobs 11%. No single cost is left. On a trunk that agents have been following, those intervals exist before the merge.

On `full` with profiles, 150 agents cost 27.9 and 16.6 ms with slices, and 27.5 and 16.2 with bundles. What is not a bundle fell from 870 to 8 KB for each agent. The fleet's `history` phase was not measured here.

### Each change by itself
| Change | Gain |
|---|---|
| Trees in bundles | 10.8 to 7.0 ms in a repeated storm, but 437 to 521 KB |
| A tree is nested in its parent whenever the piece has both | 521 to 464 KB. A directory beside the cone had cost three ids in every interval |
| Bundles of up to 16 KiB of edits are inlined from memory | None that I could measure. They need no file and no other node, which the edits of single commits rely on |
| The trees of single commits as edits | [The worst gap of the hard traffic](hard-traffic.md) |

## Stock Git
A shallow fetch under `blob:none` compared the trees for each request. It now takes their ordinals from the cached cut, and still sends stored entries.

| Simulated Git agents | First storm, CPU-ms | Repeated |
|---|---|---|
| 20, before | 309 | 276 |
| 20, after | 143 | **71** |
| 60, after, beside other load | 119 | 83 |

These include 17 to 37 ms of the node's idle cost, since the agents' cores bind the storm. The rest is mostly reading and sending 31 MB. Thin deltas would cut that, but completing such a pack costs Git more than it saves (`delta_bases.h`).
A fetch without a filter still compares the trees for each request.

## Digests are gone
Hosts check the node's signature on each piece, so no client read a plan's digests, and each build paid a SHA-256. An XXH3 checksum now guards the files and the copies between nodes.

The first clone of `full` from a restarted voter, as server CPU-s, in alternating runs through a proxy with a round trip of 100 ms:

| Commit | 0.5.0 | Bundles |
|---|---|---|
| The tip | 1.21, 1.18, 1.13, 1.13 | 1.38, 1.25, 1.19, 1.44 |
| Before the merge | 6.20, 6.43, 6.23, 5.60 | 6.42, 6.22, 6.67, 6.22 |

So it costs 4 to 13% more, where it had cost a third. I did not build sending before storing: the write is 3% of the samples, and fresh pages for the pieces are 10%.
Before the merge, 63% is the compression of old versions that are stored as deltas. Bundles do that once.

## Snapshots
A snapshot of blobs began every 256 commits, and after a large merge each commit got one of its own, since the intervals exceeded the client's limit. Now the candidates are the ends of the intervals after
the last depth divisible by 4,096. The plan takes the earliest one after which at most a tenth of the snapshot's blobs change. A large update is an interval, so it starts the next snapshot.
A test shows the reuse; the gain in a burst is not measured. Snapshots of trees stay at 256, where the intervals are about a tenth of the studio's trees (estimated).

## Mid-sized blobs
Each blob from 256 KiB to 8 MiB was one request. `full`, one voter, through that proxy, two alternating pairs each:

| Sync of the merge | Requests | Seconds | 0.5.0 beside it: 93 requests |
|---|---|---|---|
| One request for each | 217 | 5.5, 5.5 | 4.5, 4.0 |
| Lists of up to 32, from distant nodes | 101 | 3.5, 3.9 | 4.0, 3.2 |

The node joins the stored single pieces, so bases that differ duplicate nothing. Near clients and hosts keep single requests: a list would make every node copy every piece, and no two hosts would ask for the same list.

## Mounts stay by id
A mount gets its trees from bundles. Its blobs are still requested by id, a directory at a time. [virtual-reads.md](virtual-reads.md#against-bundles) has the measurement.

## Count
Of the thirteen mechanisms that moved objects in 0.5.0, tree slices, checkout slices and reference checkouts are gone, and bundles are new, which makes eleven. **The lines have not fallen:**

| Lines | 0.5.0 | Blobs in bundles | Trees too |
|---|---|---|---|
| `server/native`, `diff` and `bundles` | 3,064 | 4,278 | 4,617 |
| `client/fetch` and `sources`, with other work on them | 4,630 | 5,751 | 6,286 |

The cutter and the cache of trees stayed, and the chain on the client is new. The host store's two caches of responses [became one](following.md#without-increments) later.
