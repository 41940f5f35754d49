# The memory for a push's objects was outside every budget

Known from the journal: a push takes about 160 bytes for each object, and 100 million were allowed on any node.

**Fix.** A pack whose header states more objects than half of the memory limit holds is refused before it is read, and the error names the import script. After the pack has arrived, the push reserves its objects' memory
in `admission.request_memory`, in one step with that of its large deltas. So concurrent large pushes take turns.

The reservation is not made at the header, because a slow or false upload would hold it. It does not grow with the upload either: an import would then fill the budget before it became the one request that may exceed it,
and every push above 2 MiB would wait for its end.

**What remains.** Up to about half of that memory is in use while the pack arrives, before the reservation. The indexes grow with the repositories, and have no budget. The figure of 160 bytes was not measured again.

**Cost.** A push that needs between half of the limit and all of it used to succeed on an idle node, and must now go in steps.

**Tests:** `test_push_whose_objects_exceed_half_of_the_memory_is_refused`, `Ingest.ReservesMemoryOnceForManyObjects`.
