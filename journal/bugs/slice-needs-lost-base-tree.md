# A sync failed on a base tree that the server had lost

Known from the journal, by reading. Reproduced by damaging the tree between the plan and its slices: the sync exited with 6, for slices of blobs and of trees.

**Cause.** A plan falls back to no base. But one that comes from a cache or another node still names the base, and the node that built the slice reported an outage.

**Fix.** If a slice with a base meets an unreadable tree, the node answers with the code upon which clients, also old ones, already go on without bases: `not_found` for blobs, which are then requested by id, and `invalid_input` for trees, which are planned again.
If the target is unreadable too, or the cause is an outage, those requests report it.

**Rejected.** Building the slice without the base: its range counts the entries of the difference. Falling back in the client after `unavailable`: it would first wait for the whole retry timeout.

**Test.** `test_lost_base_tree.py`. Two variants with the loss after a history plan passed without the fix too, and were dropped.
