# After a repeated restore, `gc --erase` left the expired bytes on every voter

**Found by** a model that had not written the code, testing the operator's tools.

**How it showed.** A restore failed through one voter and was repeated through another. A secret that was then removed stayed on the disks for days.

**Cause.** A voter leases each restored segment for 7 days, and only the voter that served the last step ended its leases.

**Fix.** Every voter's cleaner ends its restore leases once the replicated state shows that the repository has segments, since no restore can succeed after that. They are
kept apart from the leases of planned clones, which must not end with them.

**Cost.** None. **Test:** `tests/cases/operator/repeated-restore-prevents-erasure.sh`.
