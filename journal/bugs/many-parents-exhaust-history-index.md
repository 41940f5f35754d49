# Commits with very many parents exhaust the history index (open)

**Found by** a model that had not written the code, testing the bounds of the history index. A push of 93 KB with 300 commits of 200,000 parents each keeps a voter with 768 MiB from ever being ready.

**Cause.** `CommitIndexer` keeps every parent in three lists, outside the budget of paths.

**Not fixed.** Removing repeated parents would pass the script, but not a push with as many distinct ones. A fix needs a stated limit at ingest, and a bound for commits that are already stored.

**Test:** `tests/cases/resources/many-parents-exhaust-history-index.sh`, expected to fail.
