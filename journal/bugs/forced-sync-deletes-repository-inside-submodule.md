# A forced sync deletes a repository inside a submodule, or a bare one

Found by a model that had not written the code, testing the fixes of syncs and mounts. A clone with unpushed commits was at a path where the submodule's next commit has a file. `weir sync --force` deleted it and exited with 0. So it did with a bare repository in the superproject.

**Cause.** [The earlier fix](forced-sync-deletes-nested-repository.md) covered only Weir's own checkout, while `git checkout --force` resets a submodule. It also recognized a repository only by the name `.git`.

**Fix.** Unless the sync cleans, the reset first searches each directory that is at the path of a blob of the target, and moves the repositories in it aside. It lists the whole tree, because Git also replaces a directory at an unchanged path. It skips unsafe paths, which Git rejects only later, and refuses to touch a nested mount. A directory with `HEAD`, `objects` and `refs` counts as a repository.

**Cost.** One `git ls-tree` for each submodule and one `stat` for each file. A discarded directory that only resembles a bare repository is kept too, and so is a repository at a file's path outside a submodule's own sparse checkout.

**Tests.** `tests/cases/client/forced-sync-deletes-repository-inside-submodule.sh`, and `test_a_forced_sync_keeps_a_bare_repository`.
