# A staging clone with no option suspended a healthy production cluster

Found by a model that had not written the code, testing the fixes of recoveries and backups. It is a regression of [the rule for a recovery with only new URLs](replacement-or-clone.md).

A clone that was made as the manual of 0.3.0 says stopped production's pushes and ref reads until its tokens were deleted. No data was lost.

| Trigger | Cause |
|---|---|
| Production ran 0.3.0, and was upgraded later | That release stores no clone record, so the upgraded voters found a token without one |
| The store was down for over 15 s when the clone first started | Only a voter that had listed the tokens in the last 15 s could store the record |
| All voters were restarting when the clone first started (read in the code) | The same: the time of that listing was only in memory |

## Fix

The three conditions below were later replaced by [one](late-first-token-leaves-two-clusters.md).

- `recover` makes a plain clone of an image below format level 4, as release 0.3.0 did. At level 4, every voter can store the record.
- The evidence is now the quorum, which a voter samples each second on a thread that does not use the store (`src/server/tier/quorum_tracker.h`). The recovery is a clone if the cluster has served since `recover` ran.

| A voter stores the record if | Covers |
|---|---|
| It has had a quorum ever since a listing without the token, and passes a read barrier. This needs no common clock | An outage of any length |
| It has had a quorum since before the time in the token, and passes a read barrier | A voter that started during the outage |
| Its previous process had a quorum after that time, continuously since such a listing (`etcd/quorum-time`) | A restart |

An interruption of up to 15 s is ignored, as before. Old voters that start after the token exists meet none of the three, even if they serve before they reach the store.

## Both goals cannot always hold

An original that is down from before `recover` until the first token has the same disks, bucket and network as a cluster that was replaced. Its voters are suspended: that loses nothing and can be undone, and two serving clusters lose pushes.
The same holds if all voters restart after `recover` in an outage that began before they last started, and that lasts until the token. `--clone` avoids both.

| Rejected | Why |
|---|---|
| `recover` asks the old voters | It does, and refuses if they have a quorum. The manual gives a clone no route to them, so a healthy original is as silent as a dead one |
| `recover` reads the age of the original's token | The token is up to a minute old in a healthy cluster, and the store may be unreachable |
| A clone if the voter whose disk was recovered still runs | A machine that returns after its image was recovered would then serve beside the replacement |
| Refusing a recovery with no option | Every such recovery is ambiguous to `recover`, so the documented commands would fail |

Old voters now go on in two more cases, unless `--replace` is given: the image is below level 4, or the clock of `recover` is behind by more than the time for which they had been down.
I tried neither with a test. Cost: each voter with an object store writes and syncs one small file every 5 s.

Tests: `tests/cases/known/upgrade-after-staging-clone-suspends-production.sh`, and the two `test_an_original_*` in `tests/integration/test_recovery.py`. The finder's script for the outage was a race, which failed 3 of 8 runs. The test lets the token appear before the outage ends.
