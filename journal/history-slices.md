# History slices

## Problem

A `blob:none` clone of 2 million commits is 23.7 million objects in 2.09 GB. As one pack it is serial at
both ends. The server must hash all of it for the trailer, the client must inflate all of it on one core
just to find where the entries start, and a cut connection loses everything. Git needed 259 to 329 s here.

## Options

Only the chosen one was built. The others were reasoned about.

| Option | Problem |
|---|---|
| One pack, indexed by a faster client | The boundary pass stays serial: 3.4 s for Git's own history, four times the whole clone today. One node serves it all |
| Prepared packs, as with bundle URIs | A second copy of the history to build, replicate and collect. It holds objects that a force-push has made unreachable, and fits one filter |
| Send whole segments | Likewise too much, and a segment of 128 MiB is too large a unit for one core |
| Ranges of commits, each a pack | Every range repeats the first version of each directory, or depends on another range |
| Runs of whole delta families, named by segment and entry range | Chosen |

A segment stores each delta family contiguously, so a run of about 2 MiB needs nothing else. One thread
downloads it, inflates it, hashes it and appends it to a pack as it is. Segments are identical on every
node, so the key is valid anywhere and no node keeps state for a clone. The plan is exact: a run that is
only partly selected lists the ranges that are.

A run also ends at 32 MiB of content. In Git's own history the trees expand 2.6 GB from 79 MB, so stored
size alone is a poor measure of a slice's work. A family is never cut, and the largest one there takes
0.28 s to hash. That is the floor of that clone's wall time on any number of cores.

## The server's cost

The target was twice the cost of sending the bytes. At 2 million commits, with a push every 0.2 s, the
first measurement was 2.18 CPU-seconds (2.03 to 2.80). `sendfile` of as many bytes takes 0.5 to 0.6, and
`pread` with `send` 0.9.

| Share of the profile before | Change | After |
|---|---|---|
| 19%: the checksum of each of 23.7 million entries, 88 bytes on average | Once a block has passed them, remember one XXH3 of the whole block | 3% |
| 15%: the commit walk, the union of the change lists, building the bitmap | Keep the selection of one commit for each filter, and walk only what it lacks | Under 1% |
| 7% after those two: the last block of each slice went entry by entry, because the block reached past the slice. 3%: zeroing the read buffer | End the block with the slice; do not zero | Under 1% |

The first two were measured together, at 1.23 s (1.21 to 1.25); the shares are their separate gains. The
third is below the noise of the total. A slice now costs one `pread`, one checksum and one `send`.

[history-index.md](history-index.md) had decided against any cached bitmap, because selection was 6% of a
stock Git request. That was right for stock Git and wrong here, where there is no pack trailer to hash.
Caching the selection of the tips would never hit, since refs move between clones. The checkpoint is one
commit, 512 first parents below the newest want, so that it is on the main branch and below most
force-pushes. It is used only if the wants reach it, which the walk itself shows. The walk stops at the
checkpoint's commits by set membership. Excluding the checkpoint like a have would have walked the whole
history whenever one want is an old tag.

`sendfile` was not built. The bytes must be read to be checked, so it would save only the copy into the
socket, and nothing with TLS, which is the default. Without the check, damage would reach the client, which
would detect it, but the node would not repair it.

## Slices that disappear

Compaction replaces small segments within seconds, and a clone over a slow link takes minutes. Leases on
segments would have needed state for each clone, on every node. Instead a plan lists the runs of small
segments first, and a client that is answered `not_found` asks for a new plan and keeps its finished packs.
The runs of large segments, and so the names of those packs, are the same in the new plan.

The client first gave up after 4 plans, which seemed generous. With 50 clones queued for admission and five
pushes a second, 50 clients needed 101 new plans: two of three plans lost a slice, so by that rate about one
clone in five would have failed. The limit is now 32, and 4 only for plans that are wrong. That treats the
symptom. The cure is for every node to keep serving a replaced small segment for a minute, which touches the
rules for [removing segments](segment-removal.md), and is not built.
