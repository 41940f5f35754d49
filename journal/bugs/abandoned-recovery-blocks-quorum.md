# After an abandoned recovery, no voter may become ready (open)

Found by a run of the suite, in which `test_a_voter_rejoins_after_an_abandoned_recovery` timed out once. It passed in the 20 runs that followed.

**How it shows.** The first voter is recovered, and all data disks are then restored from images. The third voter's image is ahead of both others. No voter becomes ready. No old ref is served, and nothing is lost.

**Cause,** from the logs and the code. The first voter helps the third to form a quorum of etcd. Its position file names a later history, so it confirms no read barrier until the others have.
The second voter starts its member only after a barrier, which needs two confirmations. Each waits for the other.

**Reproduction.** Making only the second voter's image older passed 3 of 3 runs, since that voter was then the helper. With a newer image of the third voter, 2 of 3 runs hung, and 1 of 3 with release 0.4.0. So it is no regression.

**No fix was tried.** A voter whose position file names a later history could decline to help, so that the next one does. The remedy in the README was not run.

**Test.** Both variants of that test may fail with a timeout, and are marked so. Remove the mark with the fix, since it also hides a lasting failure to rejoin.
