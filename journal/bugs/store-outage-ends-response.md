# A long outage of the object store ends a response (open)

Known from the journal ([store-outages.md](../store-outages.md)), and shown by `test_only_a_long_outage_ends_a_response_and_the_error_says_so`.

A response that has begun ends with an error that names the cause after `admission.outage_timeout`, or when the only copy of its bytes is wrong. This was examined and left as it is:

- Wrong bytes have no other answer. A pack cannot omit an object, and the bytes must not be sent.
- An outage has no known end, so the response either ends or waits without a limit. A waiting response gives up its slot, but keeps its reservation of `admission.request_memory`, 16 MiB for a bulk one.
  The clones that were running when the store failed can thus hold the whole budget, and pushes and cached reads, which must go on during an outage, would wait for as long as it lasts.

A fix must release that memory while the response waits, and so make the pack encoder restartable in the middle of a window. Until then, an operator who prefers the wait raises the setting.
