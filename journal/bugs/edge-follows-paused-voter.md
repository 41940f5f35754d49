# After a slow transfer, an edge follows a paused voter for over 5 s (open)

Found by a model that had not written the code, testing the fix of [hedged barriers](hedged-barriers-restart-log-transfer.md). It failed in 6 of 6 runs, and release 0.4.0 fails too.

**How it shows.** A large transfer on a slow link raises the edge's lag timeout. The voter that it follows then pauses. An acknowledged push was invisible on the edge for 7.5 s; by reading, the bound is 10 s. No old ref is served.

**Cause.** `read_head` sets `replaceable_time_` to the maximum, and waits for `lag_timeout_` without asking for another head. So no hedged round may replace that voter.

**No fix was tried.** The finder proposes that a hedged round's own unanswered call to the selected voter starts the timer of 1 s. Two earlier rules for this replacement broke `edge-waits-for-congested-voters.sh`.

**Test.** `edge-follows-paused-voter-for-lag-timeout.sh`, which is expected to fail.
