# One reboot during a removal blocked every push

**Found by** a model that had not written the code, testing the core with a record of requests. It was a regression of
[an earlier fix](failure-during-removal-stops-cluster.md), whose test checked only a ref read.

**Cause.** `reconcile_etcd_members` visited the voters by name. A removal throws until a majority of the remaining voters has a vote, which ended the loop
before a rebooted voter with a later name was promoted. So the removal waited for a promotion that it prevented.

**Fix.** Leaving voters come last. No other step waits for a removal, and a failed promotion throws nothing, so this holds for any number of voters and at every format level.

**Test:** the case `reboot-during-removal-blocks-pushes`, which requires a push and the end of the removal.
