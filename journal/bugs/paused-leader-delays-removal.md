# A change of voters waits for a paused leader (open)

**Found by** a run of CI. The case `own-removal-hangs-on-paused-voter` pauses the first voter, and failed in the 4 of 10 later runs in which that one was the leader. The other 6 passed.

**Cause.** Only the voter whose etcd member leads runs `reconcile_etcd_members`. While its `weir-server` is paused, its etcd still sends heartbeats, so no other is elected, and the removed voter stays `leaving`.
By reading, the promotion of a rejoining voter waits too. [A sweep](paused-leader-holds-sweep.md) had the same cause.

**No fix was tried.** Another voter could reconcile the members once the leader's node has been silent for some seconds. Two voters may then do so at once, and the check before a removal assumes one.

**Tests.** `paused-leader-delays-removal` shows it, and is expected to fail. `own-removal-hangs-on-paused-voter` now moves the leadership away from the first voter before it pauses it; its trigger and check are unchanged.
