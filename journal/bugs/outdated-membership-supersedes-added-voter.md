# An outdated membership stopped a voter that had been added to the recovered cluster

Found by a model reading the rejoin rules for more deadlocks, after [one had failed CI](old-image-without-state-after-reboot.md).

**How it showed.** All voters rebooted soon after `member add`, and the added voter returned with an image from before the recovery. It logged that `recover` had replaced its cluster, and stayed stopped. Its old Raft position kept the others waiting.

**Cause.** The stored state trails the log by up to a second, so the recovered voter reported a membership that did not list the added voter yet. That voter judged the first answer alone, and recorded the finding in `etcd/superseded`.

**Fix.** It inspects the answers with the latest membership first, and also takes its own membership file into account if that is of the same recovery. A later membership that does not list it still stops it.
A listed voter never starts its old log either: it renames `etcd/`, or asks for a new member.

**What remains.** If neither its file nor a voter that answers has the later membership, it stops as before. Its error names the remedy.

**Test.** `test_an_outdated_membership_stops_no_voter_that_was_added_later`. Both variants time out without the fix.
