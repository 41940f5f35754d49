# A long outage of the object store ended a response (fixed in part)

Known from the journal ([store-outages.md](../store-outages.md)). A pack that had begun ended with an error after 5 minutes of an outage, and stock Git cannot resume one.

**A wrong analysis.** An earlier reading kept the limit because waiting responses would hold `admission.request_memory`, and so stop pushes. They do not: that budget is for request bodies. A waiter holds a slot of its own class,
and the queue parks as many waiters as it has slots.

**Fix.** A pack that has begun gets `admission.pack_outage_timeout`, a day, for as many packs as can be parked. They take no slot from another request. An operator who has set `admission.outage_timeout` keeps that for packs too.
`weir` repeats its own requests, so they keep the short timeout.

**What stays.**

- Further packs end after 5 minutes (`outage-cuts-packs-beyond-parking-limit`). Otherwise they would fill the slots, and stop ref listings and cached reads for as long as the outage lasts. A fix must refuse them before their first byte.
  The node does that if the first object is evicted, but an edge cannot tell in advance which later blocks it will miss.
- The wait has a bound, as the manual promises of every wait. A replaced segment is kept for a day too.
- Wrong bytes have no other answer. A pack cannot omit an object, and the bytes must not be sent.

**Cost.** Parked packs keep their buffers, and the files of their snapshot, for up to a day.

**Tests:** `test_a_begun_pack_outlasts_the_timeout_of_other_requests`, `test_only_a_long_outage_ends_a_response_and_the_error_says_so`.

## Before the first byte of an edge's pack

Known from reading, and then reproduced with `admission.outage_timeout = '2s'` and an outage of 12 s. A clone had one local and three evicted files. From the voter it began, waited and succeeded. From an edge it failed with the timeout's error,
because an edge fetches the blocks that it lacks before it sends a byte of the pack.

It stays, as a limit that the manual states: no pack had begun, and a voter does the same if the first object is evicted. Skipping that fetch in an outage would let every pack begin, since commits are local.
By reading, an edge would then refuse no new fetch in a long outage, and would cut the packs beyond the parking limit instead.
