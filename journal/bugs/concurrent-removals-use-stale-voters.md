# Concurrent removals check a stale list of voters

A model that had not written the code found this by reading `remove_member`.

**How it showed.** With three healthy voters, two `member remove` commands 0 to 3 s apart did not show it in 12 runs: the second was refused, or saw the first and read the last copies.
It showed with four voters, one of them paused. Each check then waits 5 s, in which another removal ends. The second removal was logged although only one of the two voters that would remain was healthy,
and it did not end while the voter was paused. By the same path a third command could skip `check_last_copies`; that was not run.

**Cause.** The list of remaining voters was read once, before checks that can take long.

**Fix.** The command repeats its checks until the membership version is the same before and after them. `RemoveMember` refuses a removal while another is in progress, so a whole removal
would now have to fit between the last read and the log entry. Closing that too needs a new command with the expected version.

**Cost.** Any change of the membership during a removal repeats its checks, which for the last voter read all of its data.

**Test.** `test_a_removal_repeats_its_checks_after_another_removal` fails with the programs from before the fix. Its delay only aims the trigger: the assertion holds in every order.

## The last voter, during a promotion

A model that had not written that fix repeated the removal of a cluster's only voter while `member add` ran. One request succeeded before the new voter had any segment, and clones failed.
It had seen the last active voter, skipped every check, and left the refusal to `RemoveMember`, which was applied after the promotion. The command now refuses the last active voter itself.
The case `removal-during-promotion-skips-data-check` failed in 3 of 3 runs before that.
