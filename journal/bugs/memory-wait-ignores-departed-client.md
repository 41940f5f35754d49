# A request that waited for memory did not notice that its client had left

Known from the journal, and reproduced by a model that had not written the code: the request kept its thread and connection for up to 2 minutes.

The admission queues polled the connection, and the wait for `admission.request_memory` did not. It now does, twice a second. That wait serves both request bodies and the deltas of a push.
The wait for an outage of the object store already checked.

Test: `tests/cases/faults/memory-wait-ignores-departed-client.sh`.
