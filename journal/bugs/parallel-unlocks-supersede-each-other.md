# Parallel unlocks in one workspace superseded each other

**Found by** a model that had not written the code, testing the second round of fixes. With 8 at once, a third of them failed on a healthy cluster, also in 0.3.0.

**Cause.** A release takes two log entries, and any other command's entry between them supersedes it. The client repeated at once, so the commands stayed in step.

**Fix.** The repetitions have a random, growing delay.

The first limit of that delay, one second, was too low. On an overloaded machine 17 of the case's 25 commands failed: their requests together took longer than a second, so they went on colliding. The delay now doubles up to 20 s, over 40 attempts.

**Rejected.** A file lock for the workspace: a paused command would then block the others, and lock commands must work on a full disk.

**Cost.** A superseded command waits up to 20 s for each attempt, but only after 12 collisions. **Test:** the case `parallel-unlocks-supersede-each-other`.

## The longer delay starved them

A model that had not written the code, testing the fixes of pushes and locks, found that 60 parallel unlocks then took minutes. The next request number was read from the clock before the delay,
so each command that was answered meanwhile superseded it: a longer delay made a collision more likely. The number is now read after the delay. A repetition still keeps the locks that were granted after its command began.

**Test:** `superseded-unlocks-starve.sh`.
