# A lost object fails submits that do not need it (fixed in part)

**Known from the journal.** Any error in one submit but a refusal failed its whole batch. And an unreadable commit on any protected branch failed every submit, with an unknown outcome.

**Causes.** The queue caught errors for the batch. The index of branches threw for a protected tip that it could not read.

**Fix.** An error now belongs to its submit; the builder changes nothing before its last check. The index skips such a tip, so the other queries work.

**Still open.** Nobody can tell which commits the damaged branch has, so a submit is refused, with the branch's name, and lands with `reapply`. Treating the branch as empty would land its commits without a word.
Repairing or restoring the branch ends that.

**Test:** `test_submit_losses.py`.
