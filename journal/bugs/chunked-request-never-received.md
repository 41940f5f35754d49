# A large chunked request never counted as received

Found by a model that had not written the code, testing stock Git behind proxies. A checkout of 25,000 files waited through 40 s of load while 80 later requests were served. Neither it nor a push whose last
entry was above 4 MiB got a keepalive, so a proxy cut them.

## Cause

The parsers stopped at the flush packet or the pack's trailer, so the last HTTP chunk was never parsed. An unfinished upload gets no keepalive, and ranks last in the queue.

## Fix

Each parser reads on to the end: both versions of upload-pack, the pack reader, a push without a pack, and the gzip decoder, which had the same mistake. Bytes after a trailer are now always refused;
before, that depended on how they arrived.

Tests: `test_queued_chunked_fetch_gets_keepalives`; `tests/cases/connectors/large-batch-fetch-starves-in-queue.sh`; `test_chunked_push_of_a_large_file_gets_keepalives`.
The script for the push paused the other voters before its request. Once a read barrier needed them, that stopped the push before its body was read, so the test paused them during the upload. That hid a
[regression](push-waits-for-barrier-without-keepalive.md); the test now covers both orders.
