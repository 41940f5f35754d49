# A new voter inherited the retention that its name had announced

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** A former voter had 90d, and a new one got its name and the default. `member replace` of the last voter with 90d succeeded if it ended before the new voter's announcement, and the period fell to 14d.

**Cause.** Announcements are keyed by name, and outlive the member.

**Fix.** Before it adds a name that is no member, `member add` announces zero for it, which means none. A voter announces again whenever the record differs from its setting, so a reset that races with another `member add` corrects itself.

**Rejected.** Erasing the record with the member changes what a log entry does, so it would hold only from format level 4, and would miss the records of voters that have already left.

**Cost.** One log entry when a name is reused.

**Test.** `test_a_new_voter_does_not_inherit_the_retention_of_its_name` keeps the new voter from announcing. It replaces the tester's script, which needed to win a race.
