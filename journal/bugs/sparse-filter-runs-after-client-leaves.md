# A sparse filter ran on after its client had left

Found by a model that had not written the code, testing limits. Sixteen clones with a pattern file of 15 MB held every running slot long after their clients had gone, and SIGTERM did not end the node.

Matching is linear in the patterns, and the selection never looked at its connection.

## Fix

Each request installs a `CancellationCheck` on its thread, which tests the connection at most ten times a second. `PatternList::match` calls it for each path and every 32 patterns, and `match_glob` at each step of a glob above 4,096 bytes, since one such glob
can take minutes. The drain closes the connections at its timeout, which ends the work in the same way. No selection is shared between requests, so one client's departure fails no other, and the results remembered so far stay valid.

A smaller limit for the file was rejected: the cost is patterns times paths, so any limit that real profiles fit still allows minutes. Clients that stay connected still hold their slots, up to their identity's share.

Cost: one reading of the clock for each matched path and 32 patterns.

Tests: `PatternListTest.MatchingEndsWhenTheWorkIsCancelled`, `tests/cases/resources/sparse-filter-runs-on-after-client-leaves.sh`.
