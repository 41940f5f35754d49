# The scrubber reported damage in a repository that was being erased

Found by a model that had not written the code, testing the operator's tools, which saw it in two load runs.

**How it showed.** Just after `repo erase`, a voter logged "segment ... is damaged and was not repaired" as an error, and counted a scrub failure.

**Cause.** The registry removes an erased repository's files when it holds the only pointer. The scrubber's plan has weak pointers, which can still be locked while the files are being removed.

**Fix.** After locking, the scrubber checks that the state still has the repository. If it does, the lock precedes the registry's check of the owners, which then postpones the removal. No other code has a weak pointer to a repository.

**Failed attempts.** The first tests passed without the fix: twelve pushes were merged, which left few segments to scrub, and with a short `scrub_interval` the pass had usually ended before the files went.

**Test.** `test_erasure_leftovers.py` slows the removal with 60,000 links. It failed in three of three runs on 0.4.0.
