# A second recovery with no option resumed suspended voters

Found by a model that had not written the code, testing the fixes of recoveries and backups.

A cluster was recovered at a new URL with no option, which suspended its old voters. After a second such recovery they resumed, and both clusters acknowledged an update of one ref from the same old value.

The second recovery began as a clone, which erased the list of replaced histories. It then deleted the first recovery's token as its own, and wrote one with no claim.

`presume_replacement` now keeps the list. An inherited declared replacement gets the version of the image. With the new version it would stop the image's own cluster, which reads the same prefix and may be a healthy original.

That fix also turned such a claim into a presumed one. A model that had not written the code, testing undeclared recoveries, showed the result: old voters that had a quorum after `recover --replace`, and were down until after the second recovery, recorded a clone and served.
The claim now stays declared (`ReplacedHistory::is_declared`). Its token lists no member, so a voter that reads it stops without learning a membership from it.

`--clone` still erases the list, since that is how an operator ends a suspension. From reading the code: a `--clone` copy of a recovered cluster can delete that cluster's token while the image's token is still the newest.
Suspended voters then resume until the recovered cluster's next token, a minute later if it runs. Voters that a declared replacement has stopped stay stopped.

Tests: `second-undeclared-recovery-resumes-old-voters.sh` and `second-recovery-undoes-declared-replacement.sh` in `tests/cases/known`.
