# `ref restore` is refused although a locked file only follows the trunk

**Found by** a model that had not written the code, testing the fixes of locks and submits. A stale force-push of a team's branch could not be undone, although any writer could push the same update.

**Cause.** A regression from the [check of restorations](ref-restore-ignores-lock.md), which lacked the exemption for a file that goes from one of the trunk's versions to a later one.

**Fix.** It takes those paths from the comparison that a push uses. The trunk itself, and a repository without a default branch, have no exemption.

**Test:** `restore-to-later-trunk-version-is-refused.sh`.
