# The import's step did not bound a push

**Found by** a model that had not written the code, following the migration guide.

**How it showed.** With a step of 100, a history of 40 merged branches went in one push of 2,040 commits, which the server refused.

**Cause.** A step counted only the first parents of `HEAD`. Merged commits, and all branches that `HEAD` does not reach, were not counted.

**Fix.** The script lists all commits that the server's refs lack, parents first, and cuts that list into steps. For each step it pushes the commits that have no child in
it, to temporary refs that it deletes at the end.

**A wrong first idea.** Pushing every Nth commit of that list to one ref. It brings only that commit's ancestors, so many short branches would still all arrive in the last push.

**Cost.** One temporary ref for each branch in each step. **Tests:** `tests/cases/operator/import-step-is-unbounded.sh` and `test_steps_cover_branches_that_head_does_not_reach`.
The test of an interrupted import no longer names the exact steps, which now depend on all branches. It checks that no imported commit is pushed again.
