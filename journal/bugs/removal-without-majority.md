# A forced removal stopped all pushes while another voter was dead

Found by a model that had not written the code, testing the operator's tools.

With one of three voters dead, `member remove --force` of a live one left it `leaving`. Its receipts no longer counted, the leader rightly never removed it from etcd, and no command could undo that.

A removal, forced or not, is now refused unless a majority of the remaining voters reports a quorum. A voter can still die just after that check, so from format level 4 on `member add` turns a leaving voter into a joining one.
If etcd still has its member, the leader makes it active at once; otherwise it rejoins like a voter with a lost disk.

Cancelling after a timeout was rejected: the other voter may only be restarting, and the operator may have stopped the leaving one.

Tests: `test_a_removal_that_would_stop_the_cluster_is_refused` and `MemberRemoval.IsCancelledByAnAdditionFromFormatLevel4`.
