# After an abandoned recovery, no voter became ready

Found by a run of the suite, in which `test_a_voter_rejoins_after_an_abandoned_recovery` timed out once in about 20 runs. Release 0.4.0 has it too.

**How it showed.** The first voter was recovered, and all data disks were then restored from images. The first and third voters formed a quorum of etcd, and the second was behind. No voter became ready. No old ref was served, and nothing was lost.

**Cause.** The first voter's [position file names a later history](image-from-before-recovery.md), so it gave its head to no read barrier until both others had answered in the old history. Only a voter with a running etcd member could answer.
The second voter gets a new member only after a barrier on another voter, which needs two heads. Each waited for the other.

**Fix.** A voter whose member has a quorum, and whose record is of a later history, asks the others every 2 s whether they are in its history (`ConfirmHistoryCall`). They answer with or without a running member.
It drops the record after as many confirmations as it needed heads before: a majority without itself, or all others in a cluster of two.

**Why it is sound.** A head counted as evidence only because its voter was in the old history, had no later record, was not stopped by a recovery, and had recorded no position past that head. The call carries the caller's head, and checks those four directly, and also that the voter knows no later membership.
A voter with an empty disk confirms only if its position file is of that history. Read barriers still need a majority of heads, and are still checked against the position files.

**A regression of the first version.** It omitted the fourth check. A model that had not written the code then showed a loss: the lagging voter's position file was the only evidence of an acknowledged push, and it confirmed all the same.
I had assumed that the third voter copies that record before it starts, which it does not if it has a continuity marker. The case `stopped-voter-confirms-rolled-back-log` checks this.

**Rejected.** Letting that voter decline to help, so that the next one does. If its log is the latest, the first quorum must include it, and a voter with an empty disk cannot help.

**What remains.** A lagging voter of release 0.4.0 lacks the route, and still blocks the others until it is upgraded.

**Still open: deleting `etcd/` erases a voter's evidence of a recovery.** Known from reading the code, and then reproduced. The marker `superseded` is in that directory, and step 4 of "A lost quorum" deletes it before `member add`.
The recovered voter acknowledged a push, its data disk was restored from before the recovery, and all three voters started. The result depended on the second voter:

| The second voter | Result |
|---|---|
| Had the marker | No old ref in 25 s |
| Had been added to the recovered cluster | No old ref in 25 s |
| Had the marker, and then lost `etcd/`, with or without a start in between | The old ref was served |
| Had not run since the recovery | The old ref was served, as is intended after an abandoned recovery |

The only voter with the push has lost its data, so no design keeps the push. But its position file shows the loss, and the cluster does not stop. Keeping the marker outside `etcd/` until the voter is added would cover the third row.
The case `deleted-etcd-directory-forgets-recovery` is expected to fail.

**Tests.** `test_a_lagging_voter_rejoins_after_an_abandoned_recovery` fixes the order of the three logs, and both variants time out without the fix. Its first version left two logs equal, and passed without the fix, since the lagging voter then helped.
`test_a_voter_rejoins_after_an_abandoned_recovery` is no longer expected to fail.
