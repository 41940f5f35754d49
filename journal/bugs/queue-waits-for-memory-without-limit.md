# A queued push could wait for memory without limit

Found by a model that had not written the code, reading the admission queue. It was not seen on real programs.

**Cause.** The queues of pushes and bulk requests pause while an admitted read waits for memory. Each such read gives up after 30 s, but small reads are still admitted, so the pause can last. Pushes and stock Git's fetches have no deadline.

**Fix.** A request that has seen the queue paused for 2 minutes in total is refused, with the cause and a retry hint. That is the limit for `admission.request_memory` too. A wait for a slot stays unbounded, since stock Git cannot retry.

**Test:** `AdmissionTest.AQueuedPushIsRefusedAfterALongWaitForMemory`.
