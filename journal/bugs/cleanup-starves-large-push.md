# The cleanup after lost races starved a push of many refs

Found by a model that had not written the code, testing faults under load.

**How it showed.** A push of 200,000 refs failed with "the voters' receipts for the objects were revoked 8 times", while three agents raced for a branch of another repository.

**Cause.** A voter deletes the segment of a refused push after 2 s, and first revokes all of its receipts up to that one's serial. A command that needs longer to pass through the log lost its receipts in each attempt.

**Fix.** The cleaner notes, for each repository, the lowest serial among its uncommitted files that are held, borrowed or too young to have been asked about. It postpones the files with a higher serial, in all repositories,
for up to 2 minutes. So a receipt that is in use lasts at least that long. Safety is unaffected, since a file is only deleted later.

**Rejected.** A longer minimum age for all files: every refused push would keep its space for minutes. Revoking single receipts: the replicated state would need a set in place of one number.

**Cost.** While a push or an upload is in progress, the files of refused pushes stay up to 2 minutes. A voter that is short of space does not postpone.

**Test.** The case `racing-pushes-starve-push-of-many-refs`.
