# An erased repository stayed in the object store for up to two days

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** After `repo erase`, `object-store disable` showed "turning off; still needed" for up to a day. Only then did the day until the deletion begin.

**Cause.** Erasure releases no record of an uploaded segment. Only the leader's daily listing did.

**Fix.** Each second, the leader releases the records whose repository no longer exists. It reads one record for each other repository. The command is the one that the listing uses, so
it needs no format level, and covers repositories that an earlier release or the end of retention has erased. The objects are deleted a day later, as documented.

**Rejected.** Releasing in `EraseRepository::apply`: it needs a format level, and one entry would do unbounded work. An early listing: it reads the whole bucket.

**Test.** The case `erased-repository-stays-in-object-store`.
