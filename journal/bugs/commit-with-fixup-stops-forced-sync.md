# A `git commit --fixup` without the lock stopped a forced sync

Found by a model that had not written the code, testing the fixes of forced syncs. It came with [the check of a commit's arguments](forced-sync-misses-holder-whose-hook-has-other-index.md), and was in no release.

**How it showed.** A dead process had left `index.lock`, and `git commit --fixup=amend:HEAD` waited for its editor. `weir sync --force` exited with 3. `--squash`, `--no-status` and `-u` did the same.

**Cause.** The list of options that commit the index as it is was incomplete.

**Fix.** The list has every such option of Git 2.39, and any `--no-` option. In Git's `prepare_index`, a commit keeps the lock only with `--all`, `--include`, `--only`, `--interactive`, `--patch` or a pathspec. `--fixup` needs two exceptions:

- `--fixup=reword:COMMIT` implies `--only`, so it holds the lock.
- Git overwrites the colon in its own argument with NUL, so `/proc` shows `--fixup=amend` and `COMMIT` as two words. A branch named `amend` followed by a path looks the same. Such a partial commit also has `next-index-PID.lock`, which the sync now takes as proof of a holder.

**Rejected.** Listing only the options that hold the lock: Git accepts abbreviations, and a wrong guess commits the deletion of every file. An abbreviated option still makes the sync exit with 3.

**Tests.** `commit-with-fixup-stops-forced-sync`, `test_only_the_arguments_of_a_commit_prove_that_it_holds_no_lock`.
