# After a slow transfer, an edge followed a paused voter for over 5 s

Found by a model that had not written the code, testing the fix of [hedged barriers](hedged-barriers-restart-log-transfer.md). It failed in 6 of 6 runs, and release 0.4.0 fails too.

**How it showed.** A large transfer on a slow link raised the edge's lag timeout. The voter that it followed then paused. An acknowledged push was invisible on the edge for 7.5 s; by reading, the bound was 10 s. No old ref was served.

**Cause.** `read_head` set `replaceable_time_` to the maximum, and waited for `lag_timeout_` without asking for another head. So no hedged round could replace that voter.

**Fix.** As the finder proposed, a hedged round's own call to the selected voter starts the timer of 1 s, and its answer stops it. That call is never cancelled by the end of its round, so a voter that is merely not the first to answer keeps its transfer.

**Rejected.** Letting any hedged answer stop the timer. By reading, a congested voter could then cancel one that the main round had started. Two earlier rules for this replacement broke `edge-waits-for-congested-voters.sh`.

**Test.** `edge-follows-paused-voter-for-lag-timeout.sh`, which failed just before the fix. It, `edge-waits-for-congested-voters.sh` and `hedged-barriers-restart-log-transfer-of-edge.sh` each passed 10 runs with it.
