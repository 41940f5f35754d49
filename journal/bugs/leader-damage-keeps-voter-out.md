# Damage in the leader's database kept a healthy voter out

Found by a model that had not written the code, testing damage to etcd's files. A rebooted voter was replaced 14 times in a minute. Each new member got a copy of the leader's database, with the same damaged entry.

The follower's only remedy for a damaged entry was a new member. It now also installs a state snapshot, which takes it past the entry, so there is one replacement at most for each damaged entry.
The follower's proof that the log contains its position reads the entry at that position, and would have failed again on an idle log that ends with the damaged one. There the head's own checksum now suffices.
A damaged head, which only barriers read, is reported by the periodic comparison of heads.

The leader's copy stays damaged until that entry is trimmed. No voter that has passed it reads it again, so replacing the leader's member would gain nothing.

Tests: `LogThreads.FollowerPassesADamagedEntryWithASnapshot` and `EtcdClientTest.FollowsFromAHeadWhoseEntryIsDamaged`. The script that found the bug stays too, as the case `damaged-leader-database-keeps-rebooted-voter-out`: a later check found that those tests use only mocks.
