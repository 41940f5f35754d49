# The wrong one of two recoveries stopped

Known from the journal, and reproduced by a model that had not written the code.

| Trigger | Result |
|---|---|
| An image from before two recoveries is recovered | The old voters went on, and the recovered one stopped with an acknowledged push |
| A voter reboots with the image of another recovery of the same disk | The healthy voters stopped, and the runbook then lost their pushes |
| A voter of the first recovery is added to a second one from the same disk | It was promoted, found its log forked, and stopped, which took the quorum. Clients refused the new nodes |

## Cause

Histories were ordered by their count of recoveries. That orders a history and its ancestors, but not two branches. Siblings also have the same sequence numbers.

## Fix

In all three cases the recovery that was run last should win. So `recover` now takes the number in the membership's version from the time, in seconds since 2020. It is also above that of the
stored state, of the `membership_file`, and of each reachable voter, so a clock that is behind matters only on a machine that has seen neither history. Voters, bucket tokens and clients, those of release 0.3.0 too, already compare that number.

- A node whose log has diverged first looks for a voter with a later history of the same cluster, and leaves its own for it. The order is total, so an edge cannot alternate between two siblings.
- A voter reads the tokens under its inherited key prefixes too. The recovery of an old image writes under no others. It obeys only [those with a time](upgrade-obeys-abandoned-token.md) there.
- The image of a later, abandoned recovery would win wrongly. A lone voter whose `membership_file` has an earlier history with other voters therefore neither starts nor reports.

## Rejected

| Option | Why not |
|---|---|
| A list of ancestors in the state | It shows that two histories are unrelated, but not which should stop. The first case needs the unrelated newcomer to win, and the second needs it to lose. Old clients would not read it |
| Sequence numbers from the time too | They would pass 2^53, or leave a gap that is too small under a wrong clock |

`recover` also reads the bucket's tokens under the disk's key prefixes, where each earlier recovery of that history has left its number (`test_a_recovery_with_a_slow_clock_supersedes_those_in_the_bucket`).

What remains: with a clock that is behind, no later `membership_file`, no reachable voter and no reachable object store, the earlier recovery wins. Nothing that `recover` can read then depends on the earlier one.
The case `recovery-under-slow-clock-stops-wrong-cluster` shows it, and is expected to fail.
Two with one number still differ in etcd's cluster id.

Tests: `test_the_recovery_of_an_image_stops_the_voters_of_later_histories`, the two `test_an_image_of_an_*_recovery_stops_no_other_voter`, and `test_a_second_recovery_from_the_same_image`, which no longer deletes `state/`. `image-of-sibling-recovery-stops-healthy-voters` is the original case.

A client whose URL's node was dead used to refuse every node of a second recovery from one backup. By reading, that has ended too: it follows any history of its cluster with a higher number. No test has exactly that case.
