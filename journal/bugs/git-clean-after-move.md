# git clean deleted tracked files after a reverted rename, or with GIT_DIR

Both gaps of the guard were known from the journal (workspace-identity.md). A Git whose absolute path of the Git directory has become wrong reads the index as absent. The guard compared the mount's path at a removal with that at Git's lookup of the parent link, so it missed a rename that had been reverted, and a Git that makes no lookup.

`MoveMonitor` now watches each ancestor with inotify, and counts moves. A Git that started after the last move may remove files. Start times have a resolution of 10 ms, for which the journal had rejected them, so two exact rules decide for the others:
the first lookup of the link followed the last move, or `GIT_DIR` or `--git-dir` has the present path and there was only one move. It is the first lookup because a Git looks the link up again for each submodule, which used to reset the record.

Cost: one inotify instance and one thread for each mount. Without inotify, a reverted rename is missed as before. A Git with an explicit Git directory that starts within about 10 ms after two moves gets `ESTALE` needlessly.

Tests: the two cases `git-clean-*` of mounts, and `test_git_clean_with_git_dir_works_right_after_a_move`.
