# A shallow fetch stayed with a node that had lost its quorum

Found by a model that had not written the code, testing the clients. No release had this trigger: the fetch now reads the refs for its tags after the response has begun.

**Cause.** Git's error band has no code. The remote helper first repeated [every message](shallow-fetch-does-not-retry.md), and then [only that of an overload](shallow-fetch-repeats-permanent-refusal.md). Both guessed from the text.

**Fix.** For Weir's own clients, a node ends the message of its own failure with the code, as in `[unavailable]`. The helper repeats an outage until `weir.retryTimeout`, and damage or a failed system call for a few rounds. It also reads `ERR` packets, which report a failure before the pack. That covers every forwarded fetch, also those with another filter or `fsckObjects`. A node of 0.3.0 sends no code, so only its overload is repeated.

**Rejected.** Cutting the connection, which older helpers would repeat too: the user would never see the cause.

**Tests.** The case `shallow-fetch-does-not-leave-partitioned-node`, and `test_shallow_fetch_retry.py`.
