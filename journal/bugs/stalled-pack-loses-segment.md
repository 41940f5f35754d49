# A pack that waited for the object store lost its segment

Found by a run of the suite, in which `test_guarantees_hold_under_faults[store-stalls]` failed once. Release 0.5.0 has the bug, with a `retention` below a day.

**How it showed.** The store hung, and the retention period was 5 s. After 17 s a voter ended a pack, since both other voters answered that a segment "is not whole on this node". The client got an error, and no wrong byte.

**Cause.** The object of a replaced segment was deleted after a day, or after the retention period if that is shorter, and nobody asked for its readers. The outage only made a response long enough: a client that reads slowly
loses its pack in the same way, with a healthy store.

**Fix.** The leader asks every node, itself included, which of the due segments it borrows, as each voter does before it [deletes a file](../segment-removal.md). Both use `BorrowerPoll`, so a silent or draining node has the same grace period
for both. The wait ends a day after the replacement, so nothing changes with the default retention. Only segments outside the catalog are asked for: an edge borrows every segment of the catalog, and would keep the tier from being turned off.

**Rejected.** Always waiting a day: a short `retention` is how an operator gets space back or erases content sooner. Pins in the log: a write for each read.

**What remains.** A batch is the 256 oldest deletions, so that many borrowed objects delay the later ones until their reader ends. An erased repository's readers are not asked.

**Test.** `test_a_pack_keeps_the_object_of_a_replaced_segment`, on a voter and on an edge. It holds a response open, has the segment replaced, and waits for the deletion of a later object in another repository, which shows that the first was due.
On 0.5.0 both fail, the edge with the message above. The fault run has no exception any more. It failed too rarely to show by itself that this was its only cause.
