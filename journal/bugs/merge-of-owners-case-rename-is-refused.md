# Nobody else can merge the owner's case-only rename of a new locked file

**Found by** a model that had not written the code, testing the fixes of locks and submits.

**Cause.** A regression from the [check of other spellings](lock-misses-other-spelling.md), which ignored who made the spelling.

**Fix.** A spelling passes if an edit branch of the locked path has that version of it, lacks the locked path, and was last updated by the lock's owner. Being on an edit branch is not enough:
anyone can add a second spelling beside an existing file, and the record may be from an earlier owner.

**Still refused.** The owner must merge if the locked spelling never was at the branch's tip, or if someone else has updated the branch since.

**Tests:** `merge-of-owners-case-rename-is-refused.sh`, `test_lock_routes.py`.
