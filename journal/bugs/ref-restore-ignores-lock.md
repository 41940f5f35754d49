# `weir admin ref restore` reverts a locked file (fixed in part)

**Known from the journal**, and reproduced by a model that had not written the code. A restoration undid the owner's push, with no word of the lock.

**Cause.** It skipped every check of a push.

**Fix.** It is refused if it changes a file that someone else has locked and that the undone change has changed. It has the lock fence of a push. The rules for pushes were no option: they would refuse to bring back
the owner's deleted branch. If the trees are lost it passes, since it is the remedy for that.

**Failed attempt.** The first version refused any change of a locked file, which broke the set-up of `unlock-ignores-removed-edit.sh`. An administrator who removes an earlier push with a secret would have had to break the lock of
each later edit, just when that edit exists only in its owner's workspace.

**Still open,** for that reason: `--change` of an earlier push drops later edits of locked files without a warning. The locks stay, and `weir unlock` sees the dropped edit.

**Tests:** `ks16-ref-restore-ignores-lock.sh`, `test_lock_routes.py`. `restore-of-earlier-change-drops-locked-edit.sh` is expected to fail.
