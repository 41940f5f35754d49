# One backup under a wrong clock disabled the backup's age

**Found by** a model that had not written the code, testing the operator's tools.

**How it showed.** After one backup through a node whose clock was a year ahead, `weir_backup_age_seconds` stayed negative, also after later backups.

**Cause.** The recorded time was bounded by the same wrong clock, and the record only ever increased.

**Fix.** The bound is the cluster's time. From format level 4 on each record replaces the last, which also repairs a time that is already stored.
Of two concurrent backups the older may then win, which makes the age too large, and so errs towards an alert.

**Cost.** None. **Test:** `tests/cases/operator/backup-age-stays-zero-after-wrong-clock.sh`.
