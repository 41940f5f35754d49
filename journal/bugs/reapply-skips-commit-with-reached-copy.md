# `--reapply` reports a commit as landed although the branch lacks its change

**Found by** a model that had not written the code, testing the fixes of locks and submits. A fix was replayed on a release branch, which was merged with `-s ours`. Its first submit to main succeeded and changed nothing, even with `--reapply`.

**Cause.** A regression from [recognising copies on other branches](replay-on-other-branch-lands-again.md). A reached copy ended the submit before the option was read.

**Fix.** With `--reapply` only the target's own records count, as in release 0.3.0. So a repetition still lands once. The landing query prefers the target's own copy, or the workspace would move to the other branch's commit.

**Unchanged.** Without the option the commit counts as landed, as it would if the merge had brought the commit itself. Comparing contents was rejected: it cannot tell `-s ours` from a revert, which a submit must not undo.

**Test:** `reapply-reports-fix-that-is-not-on-branch.sh`.
