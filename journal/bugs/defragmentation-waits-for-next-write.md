# An idle member did not defragment its large database

Known from the journal (replicated-log.md): a quarter of the runs of `Replica.TrimsByBytesAndRecoversFromAFullDatabase` waited a minute, which is also that test's timeout.

etcd counts the pages that a trim frees as used until a later write. The earlier fix ignored that count only under the `NOSPACE` alarm. Without the alarm, a member over half of its quota waited for the next write, and
on an idle cluster that is a periodic entry.

Such a member now defragments whatever the count says. In case the pages really are in use, it then pauses for 20 times the duration of that run, and 30 s at most.
Appending an empty entry to refresh the count was rejected: `recover` of earlier releases cannot read one.

Test: `EtcdClientTest.DefragmentsALargeDatabaseThatReportsNoFreePages`. The old test is unchanged, and passed 24 of 24 runs on a busy machine, each in 8 to 13 s.
