# One voter's failure during a removal stopped the cluster

Found by a model that had not written the code, testing [the agreement between voters](voter-log-forks-undetected.md), which caused it. No release had it.

**How it showed.** One of three voters was leaving, and another died. The two that ran refused all reads, and `member add` could not cancel the removal.

**Cause.** Confirmations counted only active voters, so they needed two of two, while etcd still had two of three.

**Fix.** Beside an even number of active voters, the leaving or joining one is asked too. The majority stays the same number, so this only adds ways to reach it. A cancelled removal passes
through the phase joining, so both phases count.

**Rejected.** Always counting it. From two voters to one, the majority would be two, and the leaving voter gets no entry after etcd has removed it, so the removal could never be recorded.

**Cost.** None. **Test:** `tests/cases/faults/voter-failure-during-removal-stops-cluster.sh`.
