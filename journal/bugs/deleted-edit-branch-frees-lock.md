# Deleting someone else's edit branch gets the lock granted

**Known from the journal**, and reproduced by a model that had not written the code. A user who was refused a lock deleted the branch that the refusal named, and was granted it.

**Cause.** Any deletion counted as abandoning the work.

**Fix.** A deletion is still never refused. But it abandons the work only if the deleter has pushed to the branch, by the audit log. Otherwise the branch counts at its last value until its pushes expire, and the refusal
names the commit to merge and `weir lock --force`. Storing the owner with the record would have missed all existing records.

**Limit.** It prevents an accident. While the file is unlocked, a writer can still push over the branch.

**Cost.** Such a grant scans the repository's audit log. Cleaning up a former colleague's unmerged branch now takes a forced lock too.

**Tests:** `deleted-edit-branch-stops-blocking-grants.sh`, `test_lock_routes.py`, `test_lock_model.py`.
