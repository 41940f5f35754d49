# A submit is refused for an imported path that a push may carry

**Found by** a model that had not written the code, testing locks and submits. A merge of main, which has `aux.c`, could be pushed to a release branch but not submitted.

**Cause.** A submit's paths are checked on the landed tree, and that check had no exemptions.

**Fix.** On a branch other than the default one, a path passes if the default branch has it, or one of the newest submitted commits that a branch reaches. They are listed only once a path is refusable.

**Test:** `submit-refuses-existing-unportable-path.sh`.
