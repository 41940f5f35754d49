# A forced sync removed the lock of a `git commit` whose hook used another index

Found by a model that had not written the code, testing the second fixes of forced syncs. It is a gap of [the earlier fix](forced-sync-misses-holder-without-index-variable.md), and also in 0.4.0.

**How it showed.** The hook of `git commit -a` executed a check with `GIT_INDEX_FILE` set to a copy of the index. The sync removed `index.lock`, and Git committed the deletion of every file.

**Cause.** A child's variable was taken as proof that Git holds no lock, but a hook can set it to anything.

**Fix.** Only Git's own arguments are proof, and a hook cannot change them. `may_commit_from_index_lock` lists the options that commit the index as it is. With any other argument, also an abbreviated option, the lock stays, and the sync exits with 3 and names the process.

**Rejected.** Accepting the path of the real index as proof: a hook can set that too. Refusing beside every `git commit`: a plain one that waits for its editor would keep a dead process's lock in place.

**Cost.** A dead process's lock stays while a commit with an unlisted option, or the post-commit hook of `git commit -a`, runs in the same worktree. A plain `git commit` that waits for gpg no longer stops the sync.

**Tests.** `forced-sync-misses-holder-whose-hook-has-other-index`, `test_only_the_arguments_of_a_commit_prove_that_it_holds_no_lock`.
