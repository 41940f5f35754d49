# A lost object fails submits that do not need it (fixed in part)

**Known from the journal.** Any error in one submit but a refusal failed its whole batch. And an unreadable commit on any protected branch failed every submit, with an unknown outcome.

**Causes.** The queue caught errors for the batch. The index of branches threw for a protected tip that it could not read.

**Fix.** An error now belongs to its submit; the builder changes nothing before its last check. The index skips such a tip, so the other queries work.

**A lost commit of a protected branch** then still made every submit need `reapply`. But a branch cannot reach a commit that was not stored when the branch last changed. The node that takes the upload counts the
submit's commits that it did not have, and the voter ignores a damaged branch if those are all and the branch is older. Ordinals would have covered more, but their order holds only within one process.

**What remains.** If a commit was stored before its submit, as after a push to a topic branch or a refused attempt, nobody can tell whether the damaged branch has it: the lost commit's parents are unknown. The submit is refused, with the branch's name, and lands
with `reapply`. Treating the branch as empty would land its commits without a word. Repairing or restoring the branch ends it.

**Tests:** `test_submit_losses.py`. `lost-protected-commit-stops-submit-of-pushed-commit.sh` is expected to fail.
