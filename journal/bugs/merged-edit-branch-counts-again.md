# A merged edit branch blocks locks again

**Known from the journal**, and reproduced by a model that had not written the code. It did after an unlocked edit was pushed to its name, or after its replayed edit was reverted.

**Cause.** Only a push by a lock's owner removed records. After the unlock, being merged was computed anew each time, from tips that move.

**Fix.** From format level 4 on, each push to the trunk removes, for the files that it changes, the edit branches that the old or the new trunk includes. The old trunk covers records from before the upgrade.
The state machine keeps a branch that has moved since the checks, so a new edit that races the merge stays protected; that race has no test. Storing a commit in each record would not have helped with the revert.

**A branch that was deleted unmerged** was first left open, since creating its name again may be a restoration. The version tells the two apart: a push that creates the name ends its records unless it includes the last version of the
deleted branch, or always if that has expired. It uses the command field of level 4. A diff against the trunk would miss a branch that is created first and edited later, so each push that creates branches scans the scope's records once.

**Cost.** A diff of the changed directories that have records, for each push to the trunk. At first a merged branch was [not protected again](rewound-trunk-forgets-edit-branch.md) if the trunk was rewound.

**Tests:** `merged-edit-branch-blocks-lock-again`, `reverted-replay-revives-edit-branch.sh`, `reused-name-of-abandoned-edit-branch-blocks-lock.sh`, `test_lock_records.py`, `test_lock_model.py`.
