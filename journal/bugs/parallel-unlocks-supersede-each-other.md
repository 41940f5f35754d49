# Parallel unlocks in one workspace superseded each other

**Found by** a model that had not written the code, testing the second round of fixes. With 8 at once, a third of them failed on a healthy cluster, also in 0.3.0.

**Cause.** A release takes two log entries, and any other command's entry between them supersedes it. The client repeated at once, so the commands stayed in step.

**Fix.** The repetitions have a random, growing delay.

**Rejected.** A file lock for the workspace: a paused command would then block the others, and lock commands must work on a full disk.

**Cost.** A superseded command waits up to a second for each attempt. **Test:** the case `parallel-unlocks-supersede-each-other`.
