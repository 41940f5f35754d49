# Repeated watch events stopped an intact majority

Found by a model that had not written the code, testing what Weir assumes of etcd. A voter that caught up by a Raft snapshot reported a gap in the log, stopped its intact member, and waited for a dead voter.

etcd 3.4.23 repeats a watch's events after it installs a snapshot (etcd-io/etcd#15275), and `parse_watch_result` took any unexpected revision for damage. It now skips revisions that it has passed.
A later revision is still a gap, and a log that really differs fails the [majority's confirmation](voter-log-forks-undetected.md).

Test: `EtcdClientTest.SkipsRepeatedWatchEvents`. The script that found the bug passed with the fix, and was removed because it took 140 s.
