# A crash just after etcd's space alarm lost an acknowledged push

**Found by** a model that had not written the code, testing [the agreement between voters](voter-log-forks-undetected.md). It showed in 3 of 3 runs on a machine with a quota of 4 MiB.

**How it showed.** The alarm refuses a push's appends, and etcd takes a Raft snapshot meanwhile. The alarm is cleared, a second push to that ref is acknowledged, and two voters crash before
etcd's next commit of its database. After the restart every voter lists the refused value.

**Cause.** etcd stores an alarm at once, but its applied index only with a write. Both members replay the refused appends with no alarm, and so fork in the same way. They are a majority, so the
comparison takes the third member for the wrong one.

**Fix.** etcd runs with a negative quota, which turns its check off, so it never raises the alarm and every committed put is applied. Before each append the voter reads its member's status, and proposes nothing
if the database exceeds `etcd.quota`. A refusal before the proposal leaves nothing to replay. A database past the quota is defragmented at every check, as it was under the alarm.

A member of an earlier release can still raise the alarm, during a rolling upgrade or before it. A new voter proposes nothing while it sees one, and still clears it. The bug remains for appends
that such an alarm has already refused, and ends with the first write after the last voter's upgrade.

The quota now stops only the appends of the voter that is past it. The members hold the same entries and reuse free pages, so with equal quotas they stop at about the same size.

| Alternative | Why not |
|---|---|
| Store the last confirmed position, and check it at the start | It turns the loss into a stop, and needs a sync before each acknowledgement |
| `--backend-batch-limit=1` | Further syncs for each entry, and the restart of one member before any write would still fork |
| Hide the puts from etcd's quota in a nested transaction | `recover` of an earlier release would not find them in the write-ahead log, and such a release is the only source of an alarm |

**Cost.** One local call for each log entry. Medians of 300 sequential entries on three voters, alternately, at a load average of 50 to 90: 11.9, 11.8 and 12.2 ms before; 14.8, 12.2 and 12.7 ms now.

**Tests:** `EtcdClient.RaisesNoAlarmPastTheQuota`, which fails with a quota in etcd, and `EtcdClientTest.ProposesNoEntryPastTheQuotaOrDuringAnAlarm`. The case `crash-after-space-alarm-loses-push` now ends early,
because no alarm comes. The script in which one member restarts after the alarm has the same trigger, and was not added.

**An attempt with a voter of 0.3.0** did not reproduce what remains. That case ran twice with one such voter beside two current ones. The alarm came, but etcd took no Raft snapshot during it, so the crash was not reached.
Two runs with three such voters were stopped after 300 s with no result, at a load average above 150.
