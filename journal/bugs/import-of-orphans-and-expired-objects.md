# Whether an import of orphans turns an expired object into an unknown one

Suspected from the code by a model that had not written it, testing the operator's tools. Nothing was changed.

**What was run.** A repository with an expired, erased commit lost all its segments, a recovery followed, and the voter imported equivalent files from outside the catalog. A fetch of the commit was still answered with "has expired", on 0.4.0 too:
the importer copies the tombstones of the orphans and of every lost segment whose table is readable. `test_erasure_leftovers.py` now checks the first.

**What remains, from reading.** If the only tombstone was in a lost segment with no readable table, and the orphans are older than it, the object becomes unknown. No file then says which objects had expired.
Marking every object that the import leaves out as expired would be wrong for the objects of pushes that the recovery lost. Either answer says that the server lacks the object, and no root reaches it.
