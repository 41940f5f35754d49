# A crash just after etcd's space alarm loses an acknowledged push (open)

**Found by** a model that had not written the code, testing [the agreement between voters](voter-log-forks-undetected.md). It showed in 3 of 3 runs on a machine with a quota of 4 MiB.

**How it shows.** The alarm refuses a push's appends, and etcd takes a Raft snapshot meanwhile. The alarm is cleared, a second push to that ref is acknowledged, and two voters crash before
etcd's next commit of its database. After the restart every voter lists the refused value.

**Cause.** etcd stores an alarm at once, but its applied index only with a write. Both members replay the refused appends with no alarm, and so fork in the same way. They are a majority, so the
comparison takes the third member for the wrong one.

**Not fixed.** No fix has been tried. The simplest candidate is to run etcd with no quota, so that no outcome depends on an alarm, and to enforce `etcd.quota` before the proposal. Another is to store the
last confirmed position, and to check it at the start. At the default quota of 8 GiB, trimming keeps the database far from the alarm.

**Test:** `tests/cases/dependencies/crash-after-space-alarm-loses-push.sh`, expected to fail. It is a race, and passes if it misses the window.
