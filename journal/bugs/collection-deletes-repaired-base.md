# Garbage collection deleted the repaired base of a live delta

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** Two blobs of one segment were lost. One, on a topic branch, was the delta base of a file of main. Its repair made that file readable. When the topic branch expired, the file was lost again.

**Cause.** A delta is readable through [a copy of its base in another segment](duplicate-copies.md). That normally lasts only until the damaged segment is rewritten, but the second lost blob prevented the rewrite.
The mark follows references between objects, and a delta's base is not one.

**Fix.** Each extension of the mark, also the last one within the sweep, looks for unreached objects that have a second entry: a deleted one, or a duplicate in another segment. If a live delta depends on that entry and it is unreadable,
the object becomes a root of this cycle. Its closure is kept too, as for any present object, and the search repeats for deltas that this makes live. The entry is read whether or not the leader knows of damage, and an outage counts as unreadable.
The rewrite adds a segment, so the next cycle looks again and deletes the base.

**The same mistake elsewhere.** Two unreached duplicates, of which the damaged one has live deltas, take the same path (not tested). Chunks had this rule already. Rewrites and merges read through `read_any_copy`, and store the result.

**Rejected.** Storing the deltas whole during the repair: it would not protect repairs that were already made, or duplicates.

**Cost.** A cycle with garbage visits the index of each deleted entry that has not been rewritten yet, three times. An expired base stays until its deltas' segment is rewritten.

**Test:** the case `collection-deletes-repaired-delta-base`.
