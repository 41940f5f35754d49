# `weir status` in a mount called lstat for every file

**Found by** a model that had not written the code, testing the fixes of clones, mounts and timeouts. With Git 2.39 and 200,000 files, the first run took 4.9 s in place of 0.2 s. The answer was right.

**Cause.** A regression: [another fix](status-expands-sparse-index.md) replaced `git diff-files` with `git diff` and options. Before Git 2.42.1, the file monitor's hook declines a `git diff` with any word before `--`, since the word may name a tree.

**Fix.** The hook accepts the options that `weir` passes. None names a tree or takes the next word, so Git compares the files with the index, as for a bare `git diff`. This covers `weir submit` and the check of submodules, which use the same function.

**Rejected.** Accepting every word that starts with a dash: `--branches` names commits.

**Test:** the case `status-in-mount-stats-every-file`, which counts the calls.
