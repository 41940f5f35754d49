# Bytes under hard traffic

## Problem
The ranges of [bundles](bundles.md) came from a simulation. No real client had been measured on a moving trunk, unlanded changes, release branches, old bases or empty machines. The target is 1.2 times the direct difference at p50.

`fleet traffic` draws its jobs by the clock, so two sides make different moves, and it knows no direct difference. `bench/run moves` replays the same pushes as a fixed list for one shallow agent on each side.
The direct difference is Git's thin pack of the two trees, with a delta search. The agent is alone, so it pays for every build, and keeps its earlier blobs, so a ratio can be below 1.

## PostgreSQL
The history is that of the PostgreSQL Global Development Group. The command was `bench/run moves SOURCE --ages 30 300 3000 --agents 3 --jobs 14`, with `--branch` for releases 15 to 19. All sides ran on four shared cores, on loopback.
Cells are bytes over the direct difference, as p50 / largest.

| Move | Count | Git | 0.5.0 | Bundles, 8b690182 | With the edits of single commits |
|---|---|---|---|---|---|
| Empty machine | 11 | 0.94 / 0.97 | 1.07 / 1.09 | 1.07 / 1.10 | 1.07 / 1.10 |
| Base about 30 commits old | 3 | 34 / 52 | 2.98 / 3.34 | 2.98 / 3.34 | **1.27** / 1.57 |
| About 300 | 3 | 15 / 17 | 1.00 / 1.13 | 0.79 / 0.91 | 0.79 / 0.91 |
| About 3,000 | 3 | 3.8 / 5.9 | 0.86 / 0.86 | 0.95 / 0.96 | 0.95 / 0.96 |
| Between real release branches | 5 | 4.8 / 6.1 | 0.79 / 0.83 | 0.81 / 0.86 | 0.81 / 0.86 |
| Moving trunk | 6 | 20 / 33 | 1.41 / 2.47 | 1.52 / 2.61 | 0.52 / 0.72 |
| Unlanded change | 4 | 22 / 33 | 2.21 / 2.72 | 2.36 / 2.87 | 0.73 / 0.76 |
| Generated release branch | 4 | 7.7 / 14 | 0.18 / 0.70 | 0.18 / 0.81 | 0.18 / 0.81 |

The peer has `pack.window=0`, so it sends changed files whole. With a delta search its bytes would be near 1, for more CPU time; that was not run.

| Seconds at p50; server CPU-s | Git | 0.5.0 | Bundles, 8b690182 |
|---|---|---|---|
| Empty machine | 5.7; 4.2 | 0.51; 0.31 | 0.61; 0.40 |
| About 30 | 1.4; 0.38 | 0.13; 0.017 | 0.13; 0.018 |
| About 3,000 | 4.5; 3.6 | 0.47; 0.41 | 0.52; 0.53 |
| Between real release branches | 4.8; 3.9 | 0.62; 0.62 | 0.65; 0.74 |
| Moving trunk | 1.3; 0.87 | 0.26; 0.065 | 0.22; 0.078 |

**A lone agent on cold bundles costs the node up to 30% more than in 0.5.0, and its clone is 0.1 s slower.** Bundles pay from their second reader on. The later build's server CPU time was the same within 15%.

## The worst gap was the history, not the bundles
I expected intermediate versions of blobs to cost the most. The misses were the small moves, in 0.5.0 too. A shallow workspace connects up to 256 commits, and gets all their trees. A push is stored self-contained,
and a delta whose base is not sent is expanded, so those trees arrived whole: 173 KB for a move whose difference has 58.

| Option | Verdict |
|---|---|
| Connect fewer commits | It changes what `git log` and merge bases see in the workspace |
| One stored bundle for each commit | A file for each commit, and on a cold edge a round trip to the voters for each eight |
| **Each commit's edits, inlined from the cache of cuts** | Chosen: 173 to 77 KB, and 228 to 76 KB on the trunk. It adds no request |

It applies from 32 KiB of trees on, since it costs the client a second pack, so a sync of one small commit is as it was. What is left at 30 commits is the commits themselves and the ids of intermediate versions.

**Only shallow clients get them.** My first version gave them to every client, and a test of maintenance failed: 27 versions of a wide tree took 13 times its size, where the limit is 8. A merge of packs turns trees into deltas by
walking the commits of the same packs, and the edited trees have a pack of their own. A shallow workspace has that fault too, until it evicts its earlier trees. Storing those trees with their commits would
remove it, and give developers and followers the gain.

## Flax
The history is that of the Flax authors. With `--agents 4 --jobs 20` and 8b690182, every kind was at 0.52 to 1.05 times the direct difference at p50, and 1.33 at most. 0.5.0 was at 0.50 to 1.05.

## Generated art
On `full`, where the pushes rewrite art, 11 moves were at 0.71 to 1.05 times at p50 for each kind, and 0.5.0 at 0.71 to 1.05. One change of 19 KB cost 2.6 times on both sides.

## Sixteen agents
`bench/run fleet` ran one server and 16 whole-tree agents on four cores, loopback and tmpfs, beside a load of 100 to 400. Weir's agents were `--agent`, and the others had depth 1. Both releases had `weir.peerNetwork`, so their hosts always served each other, as behind a slow link.
The steps were `traffic --load-seconds 40 --job-pause 6` (69 to 131 jobs), `clone --at-bases` among 1,200 commits, and `storm --base-age 600`. The histories were `full` with 12,000 files and seed 77, and PostgreSQL's last 1,500 commits.
Each cell is one run, and no job failed. *Distinct* counts each object once, at its smallest size in any job's direct difference, so a first clone's delta search can make a ratio below 1.

| Traffic | History | Over direct, p50 / p99: 0.5.0 | Bundles | Nodes over distinct: 0.5.0 | Bundles |
|---|---|---|---|---|---|
| Moving trunk, changes and releases | Generated | 1.00 / 3.28 | 0.95 / 1.28 | 4.8 | **2.1** |
| | PostgreSQL | 1.71 / 6.99 | 0.76 / 1.24 | 14.2 | **4.3** |
| Empty machines | Generated | 1.06 / 1.18 | 1.05 / 1.06 | 1.7 | 0.9 |
| | PostgreSQL | 1.32 / 1.40 | 1.08 / 1.08 | 2.2 | 0.7 |
| Old bases | Generated | 1.03 / 1.11 | 0.94 / 0.97 | 2.5 | 1.3 |
| | PostgreSQL | 1.77 / 3.94 | 0.86 / 0.87 | 21.8 | **2.6** |

The targets for each agent and for empty machines are met. **On the moving trunk the nodes send each piece once, and still twice the distinct content.** In another run of the first row they sent 36.1 MB: 31.7 MB of pieces, of which the hosts stored
33.4 MB of distinct ones, and 39 kB for each job in plans and what those inline. So the excess is content that is in several pieces. I expect intervals of several lengths, both directions, and rewritten art whose key names each host's base; their shares were not measured.
PostgreSQL's distinct content is only 2.4 MB, and the nodes sent 79 kB for a job, which is below what a plan may inline.

**With a site alone**, hosts near an idle node serve each other only once 8 syncs have started within a second. The nodes then sent 5.7 times the distinct content on the generated trunk, and 3.3 times to the empty machines, of which several had started before that.

**Small syncs shared nothing.** Below 128 files a sync asked by id, art included: 22 of 112 jobs, and 3.4 of the nodes' 38.6 MB. That part grows with the agents, and pieces do not. With hosts there is now always a plan.
The first row fell from 2.25 to 1.99 and 2.14 in two runs, which is near the noise, and its p99 over the direct difference rose from 1.00 to 1.28. A test shows 2 MiB of art coming from a host. The other rows of bundles are from before this change.

| p99, s | Git | 0.5.0 | Bundles |
|---|---|---|---|
| Generated: moving trunk | 5.1 | 0.35 | 0.35, 0.27 |
| Generated: empty machines | 29.1 | 5.1 | 3.9 |
| Generated: old bases | Not run | 5.3 | 3.3 |
| PostgreSQL: moving trunk | 4.5 | Shared its cores | 0.43 |
| PostgreSQL: empty machines | 17.0 | Shared its cores | 4.2 |
| PostgreSQL: old bases | Not run | 2.0 | 1.9 |

These runs did not alternate, and the four cores bound all of them, so they show CPU cost and no link. The factor over Git is 7 to 15, and 4 for PostgreSQL's empty machines, against a target of 5.

## A site alone, and a limited link
The same histories and steps, with fc471523, a declared site and no `weir.peerNetwork`. The server, the 16 agents and the network emulator shared three cores, at a load average of 130 to 300.
*Far* is one link of 100 Mbit/s and 80 ms for the whole site. The storms had no observer. Each cell is one run, and no job failed. The node's debug log gave the requests for each piece; inlined pieces are not counted.

| Traffic | Node | Pieces sent / distinct | Nodes over distinct content |
|---|---|---|---|
| Generated: moving trunk | Near | 434 / 113: **3.8** | 7.6 |
| | Far | 169 / 169 | 2.2 |
| PostgreSQL: moving trunk | Near | 2,084 / 602: **3.5** | 12.3 |
| | Far | 632 / 632 | 3.0 |
| Generated: old bases | Far | 109 / 109 | 1.3 |
| PostgreSQL: old bases | Far | 191 / 191 | 2.6 |
| PostgreSQL: empty machines | Far | 345 / 345 | 0.7 |

Near the node no host served another, since 2.7 syncs a second are no storm. I left that threshold: the node sent at most 3.5 MB/s, and p99 was 0.5 s, so sharing would have relieved nothing.

| Far: p99, s; MB over the link | Weir | Git, no delta search | Git, `pack.window=10` | The faster Git / Weir |
|---|---|---|---|---|
| Generated: moving trunk | 1.9; 37 for 90 jobs | Not run | 10.7; 113 for 59 | 5.5 |
| Generated: old bases | 6.9; 25 | Not run | 52.8; 313 | 7.7 |
| PostgreSQL: moving trunk | 2.0; 8 for 92 jobs | 14.9; 326 for 63, filtered | 15.2; 30 for 54 | 7.5 |
| PostgreSQL: old bases | 3.3; 3.3 | 19.8; 212 | 19.1; 19 | 5.8 |
| PostgreSQL: empty machines | 8.6; 52 | 45.9; 544 | 55.2; 543 | 5.3 |

**The cores bind Git wherever its bytes are few.** The link needs 1.5 s for its 19 MB of old bases, so with a machine for each agent that factor would be lower, and perhaps below 5. Only for empty machines does the link bind it: 43.5 s of 45.9.
Weir's 52 MB need 4.1 s there.

**The benchmark had handicapped Git.** The delta search first saved nothing: 210 MB for old bases, where a plain shallow fetch takes 1.2 MB an agent. The agents had inherited `blob:none` from the repository that they copy, and so fetched each blob whole.
Whole-tree agents now have no filter. Without a delta search that changed nothing: 19.7 s and 212 MB before. The loopback runs above had that filter. Repeated without it, PostgreSQL's trunk took 8.0 s at p99, and 14.2 s with the search, against Weir's 0.48 s.

## Not measured
Generated empty machines on a limited link, profiles, and more than 16 agents.
