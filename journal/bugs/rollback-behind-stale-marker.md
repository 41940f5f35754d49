# A rollback to a copy newer than the continuity marker lost a push

Known from the journal. A model that had not written the code reproduced it: one follower's `weir-server` is paused while its etcd runs, its files are copied, a push is acknowledged, and the copy is written back in place.
That voter and a lagging one formed a quorum without the push.

## Cause and fix

etcd acknowledged entries on its own, and the marker followed by polling. No interval is short enough, since the poller can be paused.

An entry is now published only when a majority has [confirmed it](voter-log-forks-undetected.md), and a voter confirms only after it has read its write-ahead log and written the marker, and only if it is trusted.
etcd 3.4.23 saves an entry before it applies it (`shouldWaitWALSync` in `etcdserver/raft.go`), so that marker covers the entry. A rollback to before any published entry thus invalidates the marker.
Holding back only the acknowledgement would not have been enough: a reader could have seen an entry that is later lost.

An entry that Raft committed and nobody published can still be lost in this way. A member that had it then exits with "conflict with committed entry", which now counts as damage (read in etcd's source, not provoked).

Cost: one round trip for each write. In the script's situation, with one `weir-server` of three running and connected, the push is refused.

Tests: `MajorityLogTest.PublishesOnlyOnceAMajorityHasWrittenItsMarkers`, and the case `rollback-while-server-is-paused-loses-push`, which now also accepts a push that is not acknowledged.
Markers are written more often, so a test that deleted their directory under a running voter failed once; `delete_markers` now renames it first.
