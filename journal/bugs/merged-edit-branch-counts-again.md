# A merged edit branch blocks locks again

**Known from the journal**, and reproduced by a model that had not written the code. It did after an unlocked edit was pushed to its name, or after its replayed edit was reverted.

**Cause.** Only a push by a lock's owner removed records. After the unlock, being merged was computed anew each time, from tips that move.

**Fix.** From format level 4 on, each push to the trunk removes, for the files that it changes, the edit branches that the old or the new trunk includes. The old trunk covers records from before the upgrade.
The state machine keeps a branch that has moved since the checks, so a new edit that races the merge stays protected; that race has no test. Storing a commit in each record would not have helped with the revert.

**Still open.** The name of a branch that was deleted unmerged counts again, since creating it may be a restoration. Deleting it again ends that.

**Cost.** A diff of the changed directories that have records, for each push to the trunk. A merged branch is [not protected again](rewound-trunk-forgets-edit-branch.md) if the trunk is rewound.

**Tests:** `ks40-*`, `reverted-replay-revives-edit-branch.sh`, `test_lock_model.py`. `reused-name-of-abandoned-edit-branch-blocks-lock.sh` is expected to fail.
