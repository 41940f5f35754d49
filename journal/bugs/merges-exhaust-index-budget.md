# Repeated merges exhausted the history index's budget

**Found by** a model that had not written the code, testing the new bounds of the history index, which caused it. No release had it.

**How it showed.** A branch changed the 10,000 files of a directory, and merged main 1,800 times. Later commits had no list of changes, and a `sparse:oid` clone was refused.

**Cause.** Each entry that differed from only one parent cost an eighth of a path. A long-lived branch has the same 10,000 such entries in every merge.

**Fix.** Differences are free in a comparison that is within its free scan. That scan already bounds their number, so the work grows only by a constant factor.

**Cost.** None. **Test:** `tests/cases/resources/merges-exhaust-index-and-refuse-sparse-clone.sh`.
