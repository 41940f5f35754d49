# The continuity marker of an old voter kept the recovered voter from starting

Found by a model reading the rejoin rules for more deadlocks, after [one had failed CI](old-image-without-state-after-reboot.md).

**How it showed.** The recovered voter rebooted after `member add`, and before the added voter had an etcd member. Both logged "no voter has all committed log entries" until the added voter's machine rebooted too.

**Cause.** The marker is outside the data directory, so it outlives the `etcd/` that the runbook deletes. The added voter reported its commit index, which was of the abandoned history and above the end of the new log.

**Fix.** A voter with an empty log deletes its marker once a later history than its state's lists it. It keeps the marker if its position file shows that it has been in a later history, since the commit index may then be of that one.

**Test.** `test_the_marker_of_an_earlier_history_blocks_no_recovered_voter`, which times out without the fix.

## The first fix deleted a marker of the current history

Found by a model that had not written the code, testing that fix.

**How it showed.** After a recovery, two voters returned to images from before an acknowledged push. One did not reboot, and its image had the old state and no `etcd/`. No position file showed the push.
That voter deleted its marker, which was the only evidence. The cluster served the old ref, and acknowledged a push onto it.

**Cause.** The marker's history was inferred from the state and the position file, which can both be older than the marker.

**Fix.** Before it writes a marker, a voter records its log's file identity and recovery number in a second file of `runtime_directory`. It deletes the marker only if, in addition to the conditions above, that record has the marker's identity and a lower number than the membership.

**Rejected.** A new field in the marker: earlier releases would ignore the whole marker. Reverting the first fix: it brings the deadlock back.

**Cost.** Each check of the marker also reads the small file `etcd/recovery-count`.

**What remains.** A marker of 0.4.0 or earlier has no record and is kept, so it can block the recovered voter as before, until its machine reboots.

**Test.** The case `marker-of-recovered-history-is-discarded`, which fails with the first fix alone.

## A second deletion of the marker

Another model, testing that fix, took the image before `etcd/` was deleted. The voter archived that log of the earlier history and deleted its marker with it, so the old ref was served again. That deletion is older than both fixes.
It now spares a marker whose recorded number is that of the current history. A marker with no record is deleted as before. The case `image-with-old-log-discards-current-marker` failed before that.
