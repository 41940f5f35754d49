# The rebase that a refusal suggested brought back a removed or reverted commit

**Found by** a model that had not written the code, testing [the checks of merges](replayed-commit-lands-again-through-merge.md) by following each message literally.

**How it showed.** After a merging pull, `git rebase --onto origin/main A` copied the removed secret under a new id, and the next submit landed it. And if the branch had moved, the
refusal said only "Rebase first", which copied a reverted commit.

**Cause.** The server recognises commits by id, so advice that makes copies defeats its own checks. `--onto` copies everything that the named commit does not reach, merged sides included.
In a replay, the refusal of the merge came before any look at the landed commit below it.

**Fix.** `--onto` is suggested only if its range has nothing but the sender's own first-parent commits, and otherwise `git rebase -i`. A submit that cannot be replayed is first checked for landed commits.

**Cost.** One more walk for a refused submit. **Tests:** `tests/cases/trunk/suggested-rebase-returns-removed-commit.sh` and `suggested-rebase-after-pull-undoes-revert.sh`.

The next tester found one more: the refusal named a protected commit although a removed one was above it, and the advice copied that. It now names the newer of the two
(`suggested-rebase-past-release-returns-removed-commit`).
