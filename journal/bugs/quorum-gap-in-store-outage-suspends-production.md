# A quorum gap during a store outage suspended production

Found by a model that had not written the code, testing undeclared recoveries. It is a regression of [the rule for staging clones](staging-clone-suspends-production.md).

Production served after `recover` of a clone with no option. It then lost its quorum for 25 s during an outage of the store, and was suspended when it read the clone's token.

The gap ended the continuous quorum. The stored time from before the gap counted only in the next process, so a restart before the listing would have kept production going.

`had_quorum_after` now also uses this process's latest such time. It is the evidence that a restart already accepted, and a listing that shows a replacement discards it in both places.
So voters that have served after `recover`, and have no quorum when the token appears, now record a clone too. The manual no longer excepts them.

Test: `tests/cases/known/quorum-gap-in-store-outage-suspends-production.sh`.
