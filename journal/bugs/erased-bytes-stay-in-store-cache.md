# Erased bytes stayed in a voter's cache of the object store

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** After `gc --erase`, and after the store had deleted its object, `object-store-cache/` still had the content. The manual excepted caches, but one of 50 GiB may never need the space.

**Cause.** Only the size limit removed intact blocks.

**Fix.** Every 10 minutes, or once in a shorter retention period, a voter removes the blocks of objects that have no record in the state. A block is read only through that record, which lasts until the store has deleted the object, so no read loses a source.
The blocks of a damaged object, which may be last copies, stay with its record. Comparing with the state also covers erased repositories, deletions while the voter was down, and blocks left by earlier releases.

**Rejected.** Removing blocks when a segment leaves the catalog: responses in progress still read them, and would cache them again.

**Cost.** One scan of the tier's records and of the cache's keys in each interval.

**Not covered.** The caches of edges and clients keep content until they need the space, as the manual says. An edge that is cut off serves its old catalog from that cache.

**Test.** `test_erasure_leftovers.py`.
