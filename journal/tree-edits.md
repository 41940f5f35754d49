# Trees as edits

## Problem
With one connection for each sync, the servers' links bind the storm of 3,000 agents. Fifteen agents with `team-` profiles received a mean of 3.79 MB each:

| Part | MB | Limit, MB |
|---|---|---|
| 6,200 changed trees, as Git deltas | 1.44 | 0.80: the new ids of 40,000 files |
| Art, which is random bytes | about 2.0 | the same |
| Text deltas, ids and framing of about 1,280 records | about 0.33 | about 0.15 ([delta-groups.md](delta-groups.md)) |
| Commits, plans and the node list | 0.01 | |

The split between art and text is derived from the whole merge, which has 76 and 8 MB. A Git delta of a tree spends 20 bytes on its base's id,
13 on its header and zlib's, about 5 on the instructions around each changed id, and 20 in its parent on its own id.

## Options
| Option | Bytes of trees | Verdict |
|---|---|---|
| Git deltas | 1,439,000 | Still served to older clients |
| **Edits of entries, with subtrees nested in their parents** | 853,000 | Chosen. The client finds each base and computes each id |
| A bitmap of changed entries in place of one byte for each | about 825,000, computed | 1% of a sync, and insertions would need a second form |
| Only the trees of the profile | about 25,000, computed | `git log` and `git diff` would need the network |
| Shorter ids | | The tree's hash needs every byte |

One id at the root of each slice verifies all of its trees. A slice has 8,192 trees and not 2,048, since a small sync's slices take turns on one connection anyway.

## Result
The same 15 agents, old and new alternating, means:

| | Received MB | Requests | User CPU-seconds |
|---|---|---|---|
| Before | 3.79 | 14.3 | 0.114 |
| After | 3.20 | 11.3 | 0.098 |

**A wrong guess** was that the blobs' encoding had as much to give. Over four fifths of their bytes are rewritten art.
