# Nightly restarts prevented all garbage collection

Found by a model that had not written the code, testing retention.

**How it showed.** With a restart every 6 s and an interval of 8 s, no cycle ran in 150 s. With the defaults, a nightly rolling restart does the same.

**Cause.** Each process waited a whole interval before its first cycle.

**Fix.** The first cycle is due after a quarter of the interval, and at most 15 minutes.

**Rejected.** The time of the last cycle in the log: a new command and an entry for each idle cycle, to save one mark for each restart. A cycle at the start: it would compete with the catch-up.

**Cost.** A leader marks all objects once within 15 minutes of its start. A voter that never runs for that long still collects nothing.

**Test.** `test_first_collection.py`.
