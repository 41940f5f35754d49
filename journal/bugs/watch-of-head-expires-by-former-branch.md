# A resumed watch of HEAD exited with 5 although it had missed nothing

Found by a model that had not written the code, testing the server's fixes. It was a regression of [an earlier fix](watch-of-head-skips-updates.md), and never released.

**Cause.** An expired update of a former default branch counted for `HEAD` even if it came after the change of the default branch.

**Fix.** The record of a former default branch now has the id of its last update as the default. A watch at or after that id has missed none. For an earlier position the old check is right, because updates expire in order.

**Rejected.** Ignoring expired ids after the end of the period: only the last one of each ref is kept, and it would hide an earlier update that the watch did miss.

**Test:** the case `watch-of-head-expires-by-former-branch`.
