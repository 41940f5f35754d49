# A clone that was made during slow syncs suspended production

Found by a model that had not written the code, testing the fixes of read barriers and recoveries. No release has the bug, which came with [quorum intervals](late-first-token-leaves-two-clusters.md).

Each sync of etcd took 500 ms, and production answered every ref read. A staging clone was recovered with no option and started at once. All voters suspended themselves.

**Cause.** `QuorumTracker` measured the gap from the start of one barrier to the end of the next. Two barriers of over 2 s exceeded 5 s, so each began an interval of its own, and none overlapped the recovery's window.

**Fix.** The gap runs from the end of one barrier to the start of the next. A barrier that takes over 15 s, as across a pause, still ends the interval.
An interval ends at the start of its last barrier, so it lags while barriers are slow. `RecoveryMonitor` therefore takes a sample before it decides whenever the latest interval may still grow.

**A second bug.** The monitor used to take that sample if any interval had ended within 5 s, even one of the previous process, which cannot grow. After a quick restart the sample waited for the node's own listener,
so the node served before it was suspended. `test_an_undeclared_recovery_suspends_stopped_voters_until_it_is_declared_a_clone` failed once in that way, when a push passed its barrier. Only an interval of this process now counts.

**Cost.** A pause or a loss of the quorum counts as serving if one barrier spans it and passes within 15 s. Release 0.4.0 ignored any gap of 15 s.

**Test.** The case `clone-during-slow-syncs-suspends-production`.
