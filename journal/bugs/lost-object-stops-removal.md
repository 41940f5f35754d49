# One lost object stopped the removal of a live voter

Known from the journal ([checked-copies.md](../checked-copies.md)). With an entry damaged on every voter, `member remove` failed until the repair. Only `--force` worked, which skips the check of all other data too.

**Cause.** A voter held a segment only if its file had no damage.

**Fix.** The request for holdings names the leaving voter. Once repair has failed for good, a voter that has the whole file reads it, and asks the leaving voter for each entry that is damaged in it. If each is damaged there too,
the removal loses nothing, and the segment counts as held. The last voter's check of its copies uses the same comparison. It reads the local file itself: a read with repair would succeed from the leaving voter even if the local write failed.

**What stays, and is right.** A voter that does not answer may have the last intact copy, so its removal needs `--force`, and the error says so. `member add` adds the voter and reports the segment that it could not copy, as the manual promises;
`member replace` stops there, and `member remove` completes it. A voter of an earlier release ignores the new parameter, and refuses as before.

**Cost.** Each poll reads the damaged segments, and must end within 5 s.

**Tests:** `test_live_voters_are_removed_although_an_object_is_lost`, `test_a_dead_voter_that_may_have_the_last_copy_is_not_removed`.
