# A combined filter omitted a moved directory

Found by a model that had not written the code, comparing Git's filters with its own server.

**How it showed.** Under `combine:sparse:oid+tree:3`, a fetch left out a directory that had moved from depth 4 to depth 1.

**Cause.** Each part of the filter has its own pass, and the results are intersected. The sparse pass dropped a moved tree, as the client "had it at its old path". But the depth part had omitted it there.

**Fix.** With a depth limit, the sparse pass keeps every changed tree, and the depth pass decides. `try_add_difference`, which serves commits outside the history index, had the same mistake. Blobs were right: both passes
ignore whether they moved.

**Cost.** Such a fetch sends a moved tree again that the client may have, as `tree:N` alone does.

**Test.** The case `combined-filter-omits-moved-directory`.
