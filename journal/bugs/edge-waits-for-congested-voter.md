# An edge waited for a congested voter while others served

Known from [the fault runs](../fault-testing.md): once, an edge showed a push after 6.5 s.

**Reproduced** with five voters: none answers for 8 s, and the edge then reaches only one. On 0.4.0 the read took 0.7, 1.1 and 1.9 s and over 5 s, depending on which voter the edge had selected.

**Cause.** An edge asks one voter at a time, and its timeout has grown during the outage, to as much as 4.8 s for each.

**Fix.** While a round of `ReadBarrier` is later than its initial timeout, a second thread runs *hedged* rounds with a timeout of 7 s. On an edge such a round asks every voter, and takes the first answer. If that comes within 300 ms,
the edge also follows that voter's log, [unless the selected one has answered](hedged-barriers-restart-log-transfer.md). A later answer may be due to its own link, where a new selection would only restart a transfer.
Rounds of both threads are numbered as they start, and a caller still accepts only one that began after its call, so reads stay linearizable.

**Rejected.** Shorter timeouts: slow disks need the long ones. Asking every voter always: each read of an edge would cost a proposal on every voter.

**Cost.** One thread for each node, and one for each voter once an edge has hedged. A read can take one more round while its voter is late.

**Tests.** The case `edge-waits-for-congested-voters`, which fails only in some runs without the fix, and `ReadBarrier.AcceptsAnAnswerThatIsLaterThanEveryAttemptTimeout`.
One run of the faults `handover-slow`, `partition` and `slow-link` on a busy machine had no violation, and 4.1 s as the longest time until a push was visible.
