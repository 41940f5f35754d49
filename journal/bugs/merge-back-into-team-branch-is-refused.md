# A merge of main into a team branch that had landed was refused

**Found by** a model that had not written the code, testing the fixes of locks and submits. Two commits of team edited one file, and were replayed on main. team merged main and edited the file again.
Its submit was refused, although it could undo nothing. No release had this bug; it came with [siblings](replay-on-other-branch-lands-again.md).

**Cause.** `check_siblings` took any later change of a commit's file on the target for a possible revert, and any change of it by the submit for an undoing. That describes most work on a file.

**Fix.** It now looks for the harm itself. A second copy repeats its change if both of these hold for a file that it edits and that the submit changes:

- The target has the version of the copy's parent. Only then does a replay, or a merge of whole files, take the copy's side without a conflict.
- Some line of commits from the copy to the submitted tip never has the target's version. Otherwise the result builds on the target's version, as after a merge that kept it.

**Comparison with 0.4.0.** Seeded workflows ran on each build: edits and reverts in two files on both branches, submits to team, of team to main, merges in both directions, and resets of team, for three rounds.
Each was compared up to its first submit that landed on 0.4.0 alone. With the earlier rule, 14 of 60 workflows had one. With this rule, 5 of 61 had one, and about 770 other submits gave the same files.
In all five, team had reverted a commit that main still had as a copy. In four, 0.4.0 brought the reverted line back. In the fifth, main had rewritten that line, and the merge replaced the revert with no conflict. Whole files cannot tell these apart.

**Rejected.** Comparing from the newest sibling of each path still refuses a team that edits the file both before and after its merge. Refusing only a result that equals the copy's version misses an edit on top of the reverted commit.

**Still open.** If the target has both a revert and another edit in one file, Git's merge of lines undoes the revert, and the submit lands, as in 0.4.0. The earlier rule refused that, along with the ordinary merges.
Telling them apart needs a merge of contents, which the server does not have. `second-replay-undoes-revert-in-edited-file.sh` shows it.

**A failed attempt at that.** A build counted a file as reverted if any commit of the target had changed it back to the version of the copy's parent, and not only if the tip has that version. The script passed. Two variants of it did not:

- team had edited another line too, and the merge's author kept the revert by hand. That correct merge lands today, and the build refused it.
- main made its other edit before the revert, so no commit had the parent's version. The revert was undone as before.

So the rule refuses legitimate work and still misses one of the two orders. It was not kept.

**Cost.** Two tree comparisons for each commit with a sibling on the target. If a file was reverted, one more for each new commit. Not measured.

**Tests:** `merge-of-main-into-landed-team-branch-is-refused.sh`, `test_team_branch_merges_its_replayed_commits_back`, `test_edit_on_top_of_a_copy_does_not_undo_a_revert`.
