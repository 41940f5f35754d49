# A killed clone cannot be resumed while its changed-path filters are computed

**Found by** a model that had not written the code, testing the clients. The repeated clone exited with 3 on a submodule's `index.lock`. It was a regression from [sparing the locks of a running Git](resumed-clone-meets-git-lock.md).

**Cause.** Any Git process in the workspace counted as the possible holder of every lock. The clone's own detached `git commit-graph write` survives the kill, and runs for minutes. An editor's `git cat-file --batch` had the same effect.

**Fix.** A process counts only if its command may take that lock. `commit-graph` takes only the locks of its name. A short list of readers and daemons takes none, except on the ref of a textconv cache, for milliseconds. Every other or unreadable command counts. A lazy fetch of such a reader is a Git process of its own, and counts. `sync --force` shares the check, and so waits less.

**Rejected.** Starting the filters after the submodules, or judging a lock by the processes of its own repository: neither helps beside an editor's process.

**Limit.** `git diff` and `git status` may refresh the index, so a paused one still keeps a lock in place.

**Tests:** `path-filters-block-resumed-clone.sh`, `test_a_clone_resumes_beside_a_git_process_that_takes_no_lock`.
