# One failed allocation corrupted the history index

Found by a model that had not written the code, testing a short lack of memory. The voter died later, with plenty of memory, of an assertion in Abseil.

Abseil 20220623 sets a table's new capacity before it allocates the slots. After `std::bad_alloc` the table is inconsistent, and even its destructor is unsafe. `PathTable::intern` had also appended its entry already, so ids and entries could diverge.

## Fix

`reserve_next_slot` builds a larger table and swaps it in, before the insertion. Growing a fresh table with `reserve()` would have the same flaw, so it uses the constructor. The path table, the commit graph, the indexer's own tables, `LruCache` and
`SingleFlight` call it. `AppendOnlyArray` replaces `tbb::concurrent_vector` in the index, because that does not promise to be usable after an exception. Each insertion now makes its allocations first and publishes last.
`LruCache` also removed a key before an allocation and its list entry after it, so a failure could make eviction loop for ever.

Not solved: the other Abseil tables, and the two `tbb::concurrent_vector` of the object index. They are protected only by `operator new` retrying for 2 s, and by the refusal of new work
([memory-shortage-truncates-fetches.md](memory-shortage-truncates-fetches.md)). Ending the process at each failed allocation would be sound, but one large request would then stop a voter.

Cost: these tables grow at a load of 3/4, not 7/8.

Tests: `PathTableTest.AFailedAllocationLeavesTheTableUnchanged`, `memory_limit_test.cpp`.
