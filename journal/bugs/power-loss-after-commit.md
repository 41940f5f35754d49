# A power loss after `git commit` damaged the branch

Known from the journal.

## How it showed
ext4 commits its journal after 5 s and writes file data after 30 s. A power loss in between left an empty commit object and a branch that named it, and `weir` exited with 8.

## Cause
Git syncs neither loose objects nor refs by default. Weir set `core.fsync=index`, which adds only the index.

## Fix
`core.fsync=added`, which is objects, refs and the index. An older workspace's value `index` is replaced by its next command or `git fetch`. Any other value is the user's, and stays.
A submodule gets the workspace's value when Weir updates it; before, it had one only during Weir's own commands.

Weir's own flush of Git's writes stays, since Git syncs neither reflogs, directories nor its configuration. So a power loss can still undo the last commit, but leaves the branch at the previous one.

## Cost
One flush for each object. A model that reviewed the design measured 600 ms instead of 50 ms for adding 200 files, and no change for the commit.
`core.fsyncMethod=batch` would avoid that, but Git calls it safe only on macOS and Windows.

## Tests
`tests/cases/known/power-loss-after-commit-damages-branch.sh`, and the tests of older workspaces and submodules in `test_local_work_survival.py`.
