# The download of a lone agent

## Problem
With one agent on each of 200 machines, `blobs` takes 2.5 to 2.8 s for 90 MB, in which the floor finishes everything, and the cores are idle for 30% of the time. Two machines need 1.3 s. For `art` it is 29 of 32 s ([the table](storm-table.md#200-machines)).

**Question for real machines.** What does a host wait for: the depth of the trees, the size of a piece, the chunks' window, or a slow ancestor? On one machine the hosts share its cores and have no links, so it cannot tell. 48 agent machines have a tree of depth 9, against 11 for 200.

## Method
48 two-core agent VMs and three four-core voters, one `--agent` workspace on each, one site, cached trees. A temporary trace recorded when each host received each piece, and from whom. Each storm has another merge.
The floor took 1.42 and 1.44 s at p50, with 2.46 CPU-seconds. Weir took 2.7 to 3.2 s, with 3.8: 0.25 s until the plan, 1.3 to 1.8 s for `blobs`, 0.9 s for `files`, and 0.2 s for the rest.

## What the trace showed
- **Wrong guess: the depth.** Hosts at depth 6 had their last byte 0.1 s after those at depth 1.
- **One connection limits the whole site.** The first host had all 90 MB after 0.75 to 1.0 s, over eight connections to the nodes. The second got them over one, at 60 to 80 MB/s, and every other host waited for that.
- **One small piece bent the trees.** The largest tree of a claim chose the stripes' parents. That was often a piece which the hosts had claimed in their previous sync, so the positions were arbitrary, and some hosts sent 2.7 copies in place of 1.25.
- **Kept parents bend them too,** when a transfer needs several claims. A parent that has not made its next claim yet is replaced by any connected host. In `art`, one host sent 2.65 copies.
- Relaying is cheap. In a profile of one agent, receiving and storing pieces took 133 ms, serving 35 and the daemon's notifications 17, beside the TLS library. The tunnel and its kernel threads took 730, which the floor pays too. A lasting connection to the daemon is not worth having.

## Changes
`full`, four storms of each variant in turn. Each row includes those above it.

| Variant | Median `blobs` of each storm, s | Mean |
|---|---|---|
| Before | 1.32, 1.55, 1.55, 1.57 | 1.50 |
| Trees of the median size choose the parents | 1.74, 1.52, 1.44, 1.33 | 1.51 |
| The longest pieces come first | 1.60, 1.39, 1.91, 1.46 | 1.59 |
| **Three connections to a parent of most pieces** | 1.22, 1.45, 1.45, 1.11 | **1.31** |
| Not kept, and without the three above: no chain, so the first host feeds all four stripes | 1.72, 1.14 | |

Only the last change has a gain above the noise, which comes from the speed of whichever VMs claim first. The first two stay because the trace shows their causes, and they cost 20 lines.

`art`, one storm each:

| Variant | Merge, MB received | p50, s | Last, s | CPU-s | Requests to nodes |
|---|---|---|---|---|---|
| Before: each batch of chunks is claimed when the file reaches it | First, 1,520 | 19.2 | 24.7 | 24.5 | 450 |
| Chunks are claimed ahead, from the manifests | Second, 1,250 | 18.0 | 19.9 | 20.3 | 105 |
| New parents for each large claim, alone. Only 22 machines reported | Second | 15.9 | 18.8 | 20.8 | |
| **Both** | First | 17.7 | 20.3 | 22.5 | |
| **Both** | Fourth, 1,210 | 15.2 | 19.2 | 19.1 | |

**Wrong guess: the chunks' window.** Claiming ahead gains nothing at p50 with 48 hosts, since the bundles' pieces fill the link meanwhile. It stays for the tracker: 3,000 agents would otherwise send it a million claims for this merge.
The cores are now busy for about two thirds of the storm, mostly in the tunnel.

## A slow first host
A seeded simulation with faults from the start, and not from 0.5 s, showed that a slow host in the chain delays the whole site. Its child has one connected source, so nothing looks slow, and bytes keep arriving.
30 hosts, of which a tenth crawl, and 150 seeds, with the timeouts of an overloaded machine:

| Rule | Seeds with p50 over 30 s | Mean p50, s | Copies from the nodes |
|---|---|---|---|
| None | 13 | 12.2 | 1.03 |
| The second host requests one piece from a near node after 3 s, and changes over if that is four times as fast | 3 | 6.1 | 1.03 |
| **Also, a host with one connected source tries an alternate after 2 s** | 2 | 5.3 | 1.03 |

On an idle machine, a first host with 1%, 3% and 10% of the others' link cost 14.0, 10.0 and 15.3 s, and now 5.6, 5.6 and 5.1. Changing over after 3 s without a probe would take a second copy in every storm of 3,000, whose download lasts 20 s.

## What stands in the way
| | |
|---|---|
| The first host gets every piece and sends 1.25 copies on two cores | Nodes could feed the four stripes themselves, for two copies in all. The target is 1.2 |
| No file changes until every byte is present | So 0.9 s of `files` follow the download, where the floor overlaps them |
| The tracker's loss adds its failover of up to 2 s | In the simulation, 1 s adds 34 to 53% to the download's p99, and no delay at all 6 to 47%. A shorter timeout would split the trees of overloaded hosts |
