# An undone sync discards staged changes

Found by a model that had not written the code, testing the clients. A required filter driver failed, and the undo also reverted those staged edits, new files and deletions that equalled the target's.

**Cause.** The undo plans from the target to the tree of the old HEAD. A staged change that the target has too then looks like the sync's own.

**Fix.** The index file is still the old one when a checkout is abandoned. The undo already plans the abandoned checkout again from it. That plan now lists the paths whose staged change equals the target's, and the reverse plan keeps them. Both plans enter a collapsed directory of a sparse index that has such a path. The intent log does not change.

**Rejected.** Giving those paths another target: the tree cache would then claim HEAD's tree for a directory with staged changes.

**Tests.** `tests/cases/client/undone-sync-discards-staged-changes.sh`, and `test_sync_obstacles.py` for paths outside the profile.
