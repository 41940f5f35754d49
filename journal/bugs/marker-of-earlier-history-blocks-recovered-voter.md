# The continuity marker of an old voter kept the recovered voter from starting

Found by a model reading the rejoin rules for more deadlocks, after [one had failed CI](old-image-without-state-after-reboot.md).

**How it showed.** The recovered voter rebooted after `member add`, and before the added voter had an etcd member. Both logged "no voter has all committed log entries" until the added voter's machine rebooted too.

**Cause.** The marker is outside the data directory, so it outlives the `etcd/` that the runbook deletes. The added voter reported its commit index, which was of the abandoned history and above the end of the new log.

**Fix.** A voter with an empty log deletes its marker once a later history than its state's lists it. It keeps the marker if its position file shows that it has been in a later history, since the commit index may then be of that one.

**Test.** `test_the_marker_of_an_earlier_history_blocks_no_recovered_voter`, which times out without the fix.
