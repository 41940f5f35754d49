# After a slow transfer, an edge follows a paused voter for over 5 s

Found by a model that had not written the code, testing the fix of [hedged barriers](hedged-barriers-restart-log-transfer.md). It failed in 6 of 6 runs, and release 0.4.0 fails too.

**How it shows.** A large transfer on a slow link raises the edge's lag timeout. The voter that it follows then pauses. An acknowledged push was invisible on the edge for 7.5 s; by reading, the bound is 10 s. No old ref is served.

**Cause.** `read_head` sets `replaceable_time_` to the maximum, and waits for `lag_timeout_` without asking for another head. So no hedged round may replace that voter.

**A fix was undone.** A hedged round's own unanswered call to the selected voter started the timer of 1 s, and that passed this script and those of congested voters 10 times each.
Another model then gave each voter a path of 1.5 Mbit/s with a full queue of 3 s. The hedged call waited behind that voter's own transfer while an idle voter answered at once, so every transfer was cancelled,
and the edge still refused reads after 50 s. That is worse than this bug. `hedged-barriers-restart-log-transfer-on-queued-path.sh` keeps it out.
Two earlier rules for this replacement broke `edge-waits-for-congested-voters.sh`. A later model wrote the same fix again before it had read this page, and the case caught it.

**Fix.** The sign is the transfer itself, and not a call beside it. A prompt answer in a hedged round also replaces a voter from which no byte of entries has arrived for 2 s, where a live one ends its long poll after 1 s.
A lost packet behind a long queue looks the same, so that timeout doubles with each such replacement, up to 10 s, until the edge has caught up.

**Cost.** On the queued paths the edge caught up after 20 to 30 s in 8 runs, against 19 to 24 s in 4 runs before; the case allows 50 s. A voter that pauses just after such a transfer can still be followed for the doubled timeout.

**Test.** `edge-follows-paused-voter-for-lag-timeout.sh` failed 4 of 4 runs before, and passed 8 of 8. The three cases of congested voters passed 16 of 16.
