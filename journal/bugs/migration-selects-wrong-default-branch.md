# Migration selected the wrong default branch

**Found by** a model that had not written the code, following the migration guide.

**How it showed.** The old default branch was master, and a stale main existed. After the import, clones got main, and master could be force-pushed.

**Cause.** The script pushed all refs at once and ignored `HEAD`. A repository without a chosen default branch prefers main when it gets both.

**Fix.** The script pushes the branch of the mirror's `HEAD` first, so the server adopts it. At the end it compares both `HEAD`s, and warns if they differ. That is no
error, since an operator may have chosen another default branch on purpose.

**Cost.** One more push. **Test:** `tests/cases/operator/migration-selects-wrong-default-branch.sh`.
