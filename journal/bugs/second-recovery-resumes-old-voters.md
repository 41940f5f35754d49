# A second recovery with no option resumed suspended voters

Found by a model that had not written the code, testing the fixes of recoveries and backups.

A cluster was recovered at a new URL with no option, which suspended its old voters. After a second such recovery they resumed, and both clusters acknowledged an update of one ref from the same old value.

The second recovery began as a clone, which erased the list of replaced histories. It then deleted the first recovery's token as its own, and wrote one with no claim.

`presume_replacement` now keeps the list. An inherited declared replacement becomes a presumed one with the version of the image. With the new version it would stop the image's own cluster, which reads the same prefix and may be a healthy original.

`--clone` still erases the list, since that is how an operator ends a suspension. From reading the code: a `--clone` copy of a recovered cluster can delete that cluster's token while the image's token is still the newest.
Suspended voters then resume until the recovered cluster's next token, a minute later if it runs. Voters that a declared replacement has stopped stay stopped.

Test: `tests/cases/known/second-undeclared-recovery-resumes-old-voters.sh`.
