# A root that expired during a sweep was never collected

Found by a model that had not written the code, testing the core under load. It needs no fault.

The old value of one deleted branch expired while a cycle swept that of another. While the repository stayed idle, no later cycle deleted its commit, and `weir admin gc --erase` printed "deleted 0 objects".

**Cause.** A cycle only adds to its live set, but `extend_mark` stored the latest roots beside it in the checkpoint. The next mark found those roots unchanged and no new segment, and returned at once.

**Fix.** The checkpoint keeps every root that has contributed to its live set. A root that has gone since then differs from the next cycle's roots, so that cycle marks again.

**Cost.** One more mark after such a cycle.

**Test.** `GarbageCollection.DeletesWhatExpiredDuringThePreviousCycle` expires the root inside the cycle, and fails without the fix. It replaces the finder's script, which waits up to 3 minutes for the race.
