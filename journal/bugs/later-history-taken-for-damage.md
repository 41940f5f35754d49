# A voter took a later history for damage, and discarded its log

Found by repeating the recovery tests under load: `test_an_image_of_an_earlier_recovery_stops_no_other_voter[all but the position file]` timed out once.

**How it showed.** A voter had started alone from an image of an earlier recovery. When the others reached it, it should have stopped and kept its data. It logged that its etcd member had returned damaged data, replaced the member, and rejoined.
Pushes that it had accepted alone would have been dropped with no error for the operator.

**Cause.** The announced membership starts a race between two tasks that each run every 2 s. The history check stops a voter whose member is trusted. The comparison of heads finds that a majority differs, and reports damage.
If the comparison ran first, the member was no longer trusted, and the history check took the voter for one that had only returned with an old disk.

**Fix.** Before the supervisor begins a rejoin, which is where a member loses its trust, it inspects the announced membership. The comparison uses the voters of that membership, so it is known by then.

**Test.** That test, unchanged. It does not force the order of the two tasks, so it shows the bug only in some runs.
