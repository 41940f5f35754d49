# An upgrade stopped a recovered cluster for the token of an abandoned history

Found by a model that had not written the code, testing the fixes of recovery. The fix in [order-of-recoveries.md](order-of-recoveries.md) caused it; no release had it.

Under release 0.3.0 a voter was recovered twice, and then from an image older than both. It served until it was upgraded, and then stopped for good.

## Cause

Voters had begun to read the tokens under inherited key prefixes. The abandoned history's token there had the same URLs and a count of 2 recoveries, against 1. Counts order only a history and its ancestors.

## Fix

Under an inherited prefix, a voter obeys only a token whose recovery number comes from the clock (`has_recovery_time`). Release 0.3.0 read only the current prefix, so no token that it wrote and ignored
can stop an upgraded voter. That covers the token of an earlier clone of that release too, which was read but not run. Deleting such tokens at the upgrade was rejected: they keep the cluster from deleting shared objects.

Cost: the recovery of an image from before another recovery stops nobody through the bucket if release 0.3.0 runs it, as before, or if the clock is before 2020.

Test: `tests/cases/known/upgrade-stops-cluster-for-token-of-abandoned-recovery.sh`.
