# An image from a voter's abandoned future can lose an entry (open)

Known from [the journal](../rejoin.md): in 1 of 1,000,000 simulated schedules, a voter was rolled back, forgot a Raft term, and was later restored from a newer image of the history that it had left. It was never seen on real programs.

**Not fixed.** The fault needs two logs with the same term and different entries, and the rejoin rules compare only terms and indexes. Replacing each assistant once it has caught up was considered: its old images would then have a removed id.
But such an image would still report the latest position, and each reboot of all voters would leave one in replacement. The rules would need to compare entries, which is a new protocol.

**What now limits it** (only read). An acknowledged entry is in the published state of a majority, which refuses a log that lacks it. The [position file](undeclared-rollback-of-majority.md) does so too. So a silent loss also needs those to be
rolled back, or to predate the entry after a crash. The fault model claimed to list every exception and omitted this one. It lists it now.

**An attempt on the real programs** did not reproduce it. In each of 4 rounds on three voters, the leader was sent 20 writes while the others were paused, and its disk was saved. It was restored from an older image, all voters rebooted, and a push was acknowledged.
It was then restored from the saved disk, and all rebooted again. Every voter had the push. The others remembered the leader's term, so the two logs never shared one. That needs a leader whose election one voter has joined without getting
its first entry, and so a proxy that cuts etcd's stream between two messages. I did not build one.
