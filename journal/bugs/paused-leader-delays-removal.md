# A change of voters waited for a paused leader

**Found by** a run of CI. The case `own-removal-hangs-on-paused-voter` pauses the first voter, and failed in the 4 of 10 later runs in which that one was the leader. The other 6 passed.

**Cause.** Only the voter whose etcd member leads ran `reconcile_etcd_members`. While its `weir-server` is paused, its etcd still sends heartbeats, so no other is elected, and the removed voter stayed `leaving`.
The promotion of a rejoining voter waited too. [A sweep](paused-leader-holds-sweep.md) had the same cause.

**Fix.** Every 3 s, each active follower looks for a pending change. If there is one and the leader's node does not answer within 1 s, it announces the membership and reconciles the members itself.
Several may do so at once. That is safe: the log allows one leaving voter at a time, a removal names the member's id, and the check before it already counts a learner as a voter. A leaving voter does not take part.

**Rejected.** Moving the leadership: etcd takes that request only on the leader's client port, which is local to its machine.

**Cost.** One local call to etcd every 3 s on each follower. Retention ticks, trimming and uploads still wait for the end of the pause.

**Tests.** `paused-leader-delays-removal`, and `paused-leader-delays-rejoin`, which also removes the paused leader. `own-removal-hangs-on-paused-voter` moves the leadership away from the first voter before it pauses it.
