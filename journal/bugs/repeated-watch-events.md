# Repeated watch events stopped an intact majority

Found by a model that had not written the code, testing what Weir assumes of etcd. A voter that caught up by a Raft snapshot reported a gap in the log, stopped its intact member, and waited for a dead voter.

etcd 3.4.23 repeats a watch's events after it installs a snapshot (etcd-io/etcd#15275), and `parse_watch_result` took any unexpected revision for damage. It now skips revisions that it has passed.
A later revision is still a gap, and a log that really differs fails the [majority's confirmation](voter-log-forks-undetected.md).

Test: `EtcdClientTest.SkipsRepeatedWatchEvents`. The slow script that found the bug stays too, as the case `repeated-watch-events-stop-intact-majority`: a later check found that the test uses only a mock.
