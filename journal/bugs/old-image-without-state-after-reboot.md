# An image from before a recovery, with no stored state, kept a rebooted cluster down

Found by CI: `test_a_voter_rejoins_from_an_image_that_predates_a_recovery[reboot of all]` timed out once. All three voters logged "no voter has all committed log entries".

**Cause.** A voter recognizes a log of an earlier history by its stored membership. An image that is taken before the first save of the state has none. The [earlier fix](old-image-without-state.md) for that needed a quorum of the others.
Without one, the Raft positions of two etcd clusters were compared. The image's term was the highest, so it ranked as the latest log. Its index was below the others' commit index, hence the message. With a higher index the others wait for it, or help it, without end.

The image of that run was not kept. The voter did not log the renaming of its `etcd/`, which a stored membership would have caused, and a deleted `state/` gives the timeout every time.
The first suspect was a kill of the third voter 0.7 s after it had left the old history. Its position file shows that it had the last push, and it played no part.

**Fix.** A voter with a log, no stored membership and no join record of the cluster's history asks the others for the etcd cluster id in their logs (`ReadLogClusterIdCall`). Each answers only for a log of that history, whether or not its member runs.
If an id differs from its own, it goes on as [with a stored membership](old-image-blocks-rejoin.md): it renames `etcd/` and reports an empty log, or asks a quorum for a new member.

**Why it is sound.** Each recovery draws a new cluster id, so a log with another id holds no entry of this history. The voter must be listed in that history at its own addresses. It then counts as a lost disk, and an empty log neither votes nor helps.

**Rejected.** Deciding by the join record alone: the recovered voter has none, and would discard a valid log after the loss of its `state/`. The membership and position files show the voter's history, but not that of the disk.

**What remains.** Voters of release 0.4.0 lack the route. If no other answers, the positions are compared as before.

**Test.** The variant `no state, reboot of all` of that test, which times out without the fix.
