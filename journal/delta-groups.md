# Short deltas in groups

Superseded in part: groups are now in the pieces of [bundles](bundles.md), are larger, and name their bases.

## Problem
After [tree edits](tree-edits.md), a storm agent's only bytes that are neither random nor needed ids were its 1,230 text deltas: 274 KB, which a zlib stream
for each shrank to 266, and 55 KB of ids and headers. On three servers' links, 100 KB for each of 3,000 agents are 0.17 s.

## Options
Sizes are means of ten agents, compressed with the `zstd -3` command for the estimate.

| Option | Deltas, KB | Verdict |
|---|---|---|
| Each by itself | 266 | Still served to older clients, to other hosts and by id |
| **The record cache's batches, of 16 on average** | 166 | Chosen, with deflate, which the client has already. The result is cached, so a request compresses nothing |
| Batches of 64 | 140 | Fewer bases share a batch, for 0.8% of a sync |
| A whole slice, as a content encoding | 130 | Each request would inflate and compress: an estimated 4 ms for a profile, and 130 ms for the whole tree |

A group also omits the bases' ids, 25 KB, which the client knows from its index. If its base differs, the hash shows that and it asks by id, as for any absent base.

## Result
The same 15 agents receive 3.07 MB in place of 3.20. Their CPU time is unchanged: 0.215 s against 0.212. The limit is about 2.96 MB.
