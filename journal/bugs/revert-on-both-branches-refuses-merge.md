# A merge is refused although both branches have reverted a commit (open)

Found by a model that had not written the code, testing the fix of [merges into a team's branch](merge-back-into-team-branch-is-refused.md). It is a regression: release 0.4.0 lands the merge.

**How it shows.** A commit of a team's branch is replayed on main, which then edits another line of its file. Both branches revert the commit. The team's merge of main keeps the revert, and is refused as a second landing. `--reapply` lands it.

**Cause.** `check_siblings` ends its trace only at a commit that has the target's whole file. So it misses a revert on the merged side that follows another edit.

**No fix was tried.** It needs a comparison by lines, as does `second-replay-undoes-revert-in-edited-file.sh`. The check stays, since the bug that it prevents undid a revert without a word, and this one is a refusal that names its remedy.

**Test.** `revert-on-both-branches-refuses-merge.sh`, which is expected to fail.
