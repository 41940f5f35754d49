# `recover --replace` claimed to stop voters that it could not name

Found by a model that had not written the code, testing the fixes of recovery.

A replacement stops a cluster through the voters' URLs in its state. In two cases the state has none of them, `recover` printed that the old voters stop, and both clusters acknowledged pushes.

| Trigger | Now |
|---|---|
| The disk was recovered as a clone, and then again with `--replace`, as the first run's output seemed to advise | Refused, with the cause. The first run says that the option cannot be added afterwards |
| Every voter has been replaced since the image | The token stops them through the object store, as below |

The refusal applies only if the clone's sole voter is this one, at the same URL. `--replace` then does exactly what no option does, so no recovery is lost.

## Voters that the image does not know

The object store's key prefix names a history whatever its voters are. A replacement now records the prefix of the history that it was recovered from, and its token under that prefix stops every earlier cluster
that continues that history: one whose current prefix it is, or that has recorded it as replaced too. A clone made by release 0.3.0 has recorded nothing, so its recovery does not stop production, nor the reverse.

Without an object store, old voters learnt of a replacement only by asking its voter, so one at a new URL stopped nobody. The recovered leader now also calls each replaced URL every 2 s, and a voter there stops if it has the same
first history id. `recover` adds the URLs of a later `membership_file` of the same history. The calls never end, since an old voter may return at any time (`test_a_replacement_announces_itself_to_a_voter_that_its_image_lacks`).

No fix exists if the recovered machine has no address of a current voter, those have dropped its address, and they share no object store. `recover` says so. The configured voters are not called, since a clone's configuration lists production.

| Rejected | Why |
|---|---|
| Keep the original's URLs in a clone, for a later `--replace` | The recovery of a staging clone's own lost quorum would stop production |
| Obey a replacement's token under every inherited prefix | The state of a clone made by release 0.3.0 does not show that it is one, so its recovery would stop production too. |

Tests: `test_a_clone_cannot_be_declared_the_replacement_of_its_original` and `test_old_voters_that_reach_only_the_bucket_stop_for_a_replacement[only new URLs]`. The second case is
`tests/cases/known/replacement-from-image-of-former-voter-leaves-old-voters-running.sh`.
