# The repair of a damaged mount failed if HEAD was not pushed

A model that had not written the code found this, testing mounts. Only a forced sync ends the salvage state, and a forced sync demands that the server have its revision. So the documented `weir sync --force HEAD` failed, and `--force main` dropped the commit from the branch.

That command now skips the demand while the mount is in the salvage state. Dropping the demand in general was rejected: it keeps a build agent from building a commit that an earlier job has left.

Test: the case `journal-repair-fails-with-unpushed-commit`.
