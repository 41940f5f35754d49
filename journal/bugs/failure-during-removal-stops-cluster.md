# One voter's failure during a removal stopped the cluster

Found by a model that had not written the code, testing [the agreement between voters](voter-log-forks-undetected.md), which caused it. No release had it.

**How it showed.** One of three voters was leaving, and another died. The two that ran refused all reads, and `member add` could not cancel the removal.

**Cause.** Confirmations counted only active voters, so they needed two of two, while etcd still had two of three.

**Fix.** Beside an even number of active voters, the leaving or joining one is asked too. The majority stays the same number, so this only adds ways to reach it. A cancelled removal passes
through the phase joining, so both phases count.

**Rejected.** Always counting it. From two voters to one, the majority would be two, and the leaving voter gets no entry after etcd has removed it, so the removal could never be recorded.

**Cost.** None. **Test:** `tests/cases/faults/voter-failure-during-removal-stops-cluster.sh`.

## A second case

The next tester rebooted a voter during the removal. It rejoined as a learner, which the removal did not count, so the leaving voter was removed and one voting member was left. Confirmations still needed two,
and so did the learner's next replacement: the cluster stopped for good. A removal now waits for a majority of the active voters to be healthy voting members
(`tests/cases/faults/reboot-during-removal-stops-cluster.sh`). A voter that becomes a learner between that check and the removal could still cause it; that window was only read.
