# After a restore into a new cluster, no record of a submit expired

**Found by** a model that had not written the code, testing the operator's tools with a compressed clock.

**How it showed.** Two retention periods after a submit, the state still had its record. At 20,000 submits a day, the state would pass the size that a backup can hold within weeks.

**Cause.** A record lives for an hour at least, by the retention clock. A restore restarts the clocks of three tables, but not of this one. The old cluster's times were
in the new one's future and so looked recent, and expiry stops at the first recent record.

**Fix.** From format level 4 on, a time in the future is not recent. Such a record still lives as long as its ref change, whose period the restore has restarted.

**Rejected.** Restarting this clock in the restore too: it would not repair a cluster that is already restored. The records of lock requests have the same foreign times, but each expires
by itself, and there is one for each workspace.

**Cost.** None. **Test:** `LandedCommits.ExpireAfterARestoreIntoAClusterWithAnEarlierClock`. The tester's script takes 90 s, and was not kept.
