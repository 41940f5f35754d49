# A clone that was made during a long read suspended production

Found by a model that had not written the code, testing [the fix for slow barriers](slow-barriers-leave-no-quorum-interval.md). No release has the bug.

Two of three voters were paused for 8 s, and a ref read that spanned the pause succeeded. A staging clone was recovered with no option in that time. All voters suspended themselves. Syncs of 1.2 s did the same in 2 of 4 runs.

**Cause.** The earlier fix accepted a barrier of up to 15 s, but left the timeout of the sample at 5 s.

**Fix.** The timeout is 15 s.

**Cost.** Without a quorum, a sample waits longer. Stopping the node ends the wait.

**Test.** The case `clone-during-long-read-suspends-production`. The finder's version also ran a client's read, whose timeout of 10 s left 2 s for the set-up; the case relies on the voter's own barrier.
