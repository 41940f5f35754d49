# A stale quorum sample recorded a replacement as a clone

Found by a model that had not written the code, testing undeclared recoveries.

A voter was paused, the other two died, and `recover` ran with no option. The voter resumed alone and was shut down. When the old voters booted, they recorded a clone, and both clusters acknowledged an update of one ref from the same old value.

The supervisor's quorum flag stays true after a pause until the next probe fails. `QuorumTracker` stamped it with the current time, and so stored a time after the recovery.

A sample is now the Unix time at which the latest confirmed read of etcd began, so a quorum did exist at or after it. `ReplicaStatus` no longer has the flag, which had no other user.
An age limit on the flag would leave a window of that length. Converting the probe's monotonic time would omit a suspension of the machine.

Test: `tests/cases/known/stale-quorum-sample-records-replacement-as-clone.sh`.
