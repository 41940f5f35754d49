# A resumed watch of HEAD skipped updates of the former default branch

Found by a model that had not written the code, testing the trunk workflow.

**How it showed.** `weir watch HEAD` was stopped, main was updated, and another branch became the default. The resumed watch omitted the update of main, and did not exit with 5.

**Cause.** `HEAD` was matched against the present default branch. So the selection of an old update depended on when it was read, and it also included old updates of the new default branch.

**Fix.** From format level 4, `set_default_branch` records the former branch under the id that it allocates. A watch splits the log into periods at those ids, and matches each update, and
each check for expired updates, against the default branch of its period. A running and a resumed watch thus print the same lines. The notifier had the same fault within one pass of 50 ms, and now wakes every watcher after such a change.

The adoption of `master` by a repository's first push needs no record: the branch that it replaces never existed, and the push that causes it belongs to the new period.

**Rejected.** Exit code 5 for each position before the change: it also stops running watchers, for which nothing is missing.

**Cost.** One record for each change of the default branch, which never expires. A change below level 4 has no record, and behaves as before.

**Tests.** The case `watch-of-head-skips-updates-after-default-branch-change`, and `test_watch.py`.
