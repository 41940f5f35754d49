# After `git pull`, a replayed commit landed again and undid its revert

**Found by** a model that had not written the code, testing submits with stock Git.

**How it showed.** A was submitted and replayed as A'. Someone reverted A'. The author ran `git pull`, which merges, and submitted the next commit.
A landed beside A'. The merge base is below A, so the merge had applied A's change again, and the revert was gone with no message.

**Cause.** `BatchBuilder::land_submit` checked the first-parent chain down to the first commit that had landed. That is the set that a replay copies. A
fast-forward publishes more: everything that the tip reaches, including the landed commit and the merged sides. A replayed merge also publishes its side.

**Fix.** The builder computes the commits that would land under their own ids: all new commits for a fast-forward, and the merged sides for a replay.
Without `reapply`, a member that has landed under another id is refused. The message suggests `git rebase -i`.

**A wrong guess.** The first message suggested plain `git rebase origin/BRANCH`, expecting Git to drop A by its patch id. The test of that remedy failed: Git
compares only with upstream commits that `HEAD` lacks, and the pull had brought A'. The `git rebase --onto` of the other refusals is wrong too, since
its range would include the branch's own commits.

**The same mistake elsewhere.** Within a batch, `stored_tip_` does not reach the side of a replayed merge, so a later submit of that side would have
been replayed a second time. A batch now ends after a replayed merge. Another tester reproduced it meanwhile, as `tests/cases/faults/batched-submit-replays-merged-topic-again.sh`.

**Rejected.** Leaving out the landed commit: the merge's tree still undoes the revert. Refusing only if the copy was reverted: the server has no
notion of a revert, and the commit would still be in the history twice.

**Cost.** One lookup in the state for each published commit. A user of stock Git who merges after a replayed submit must now rebase, or pass `reapply`.

**Tests:** `tests/cases/trunk/submit-after-pull-undoes-revert.sh`, `test_replayed_commit_does_not_land_again_through_a_merged_branch`, and
`test_suggested_rebase_drops_a_replayed_commit_that_a_pull_has_kept`.
