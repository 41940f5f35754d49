# `weir admin ref restore` reverts a locked file

**Known from the journal**, and reproduced by a model that had not written the code. A restoration undid the owner's push, with no word of the lock.

**Cause.** It skipped every check of a push.

**Fix.** It is refused if it changes a file that someone else has locked and that the undone change has changed. It has the lock fence of a push. The rules for pushes were no option: they would refuse to bring back
the owner's deleted branch. If the trees are lost it passes, since it is the remedy for that.

**Failed attempt.** The first version refused any change of a locked file, which broke the set-up of `unlock-ignores-removed-edit.sh`. An administrator who removes an earlier push with a secret would have had to break the lock of
each later edit, just when that edit exists only in its owner's workspace.

**`--change` of an earlier push** therefore still drops later edits of locked files, as it drops every later push: the operator has named the value. It did so without a word. It now names each such file and its owner,
also in `changed_locked_files` of the JSON result. The locks stay, so nobody else can edit those files, and `weir unlock` sees the dropped edit. Replaying the later pushes would make the command a different one.

**Tests:** `ref-restore-ignores-lock.sh`, `restore-of-earlier-change-drops-locked-edit.sh`, `test_lock_routes.py`.
