# An upgrade before a clone's first token suspended production

Found by a model that had not written the code, testing the fixes of read barriers and recoveries. No release has the bug, which came with [quorum intervals](late-first-token-leaves-two-clusters.md).

Production ran 0.4.0 while a staging clone was recovered and started. It was upgraded before the clone could store its token, and then suspended itself.

**Cause.** `QuorumTracker` ignored `etcd/quorum-time`, so no interval preceded the upgrade.

**Fix.** A voter without `etcd/quorum-intervals` begins with one interval that ends at the time in that file. Release 0.4.0 stores no start, so the interval has none.

**Cost.** For a recovery from before the upgrade the voter decides as 0.4.0 would have: it is a clone if the voter had a quorum after `recover`, and had not seen the token.
So voters that returned as 0.4.0 before a late first token still take a replacement for a clone, also if they are upgraded in between.

**Test.** The case `upgrade-before-first-token-of-clone-suspends-production`.
