# A forced sync deleted users' files named `*.lock`

Found by a model that had not written the code, testing the fixes of workspaces. It is also in 0.4.0.

**How it showed.** `weir sync --force` deleted `Cargo.lock` from a mount's `lost+found`, where it was the only copy of an edit, and from another worktree that lay inside its bare repository. A resumed clone used the same search.

**Cause.** `collect_git_locks` took every regular `*.lock` below the Git directory for Git's, except in four directories.

**Fix.** It lists where Git creates locks: the index, root refs, configuration, `packed-refs`, `shallow` and the files of `gc` at the top, by name; `info/sparse-checkout`; and all of `refs`, `reftable`, `objects/info` and the directories of a stopped rebase or sequence.
The same applies to each Git directory below `modules`. A lock that the list lacks now stays, and Git names it in its error; before, a directory that the list lacked lost data.

**Rejected.** Skipping `weir-virtual` and directories with a `.git` file: the next kind of foreign file would be lost again.

**Other places.** `remove_stale_locks_below` also walks the whole directory, but removes only symbolic links to a dead `weir`'s owner file.

**Cost.** The locks of other tools in the Git directory are no longer removed.

**Tests.** `forced-sync-deletes-recovered-file-named-lock`, `forced-sync-deletes-lock-named-file-of-other-worktree`, `test_a_forced_sync_removes_only_the_locks_of_git`.
