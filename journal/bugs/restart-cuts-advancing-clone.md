# A rolling restart cut clones that still advanced

Known from the docs, and reproduced by a model that had not written the code, testing faults.

**How it showed.** A clone by stock Git needed 50 s on a slow link. Its node got SIGTERM, and closed the connection 30 s later.

**Cause.** `drain_timeout` was a deadline for all requests.

**Fix.** It now limits how long a connection may go without progress. Progress is 1 KiB a second on average, of bytes that the node has read or that the client has acknowledged (the written bytes less `SIOCOUTQ`).
The rate keeps keepalives from counting, so a request that waits for an object store does not hold the node. Acknowledgments are used because a write to a full send buffer can block for longer than the timeout on a link that does advance. Uploads count too.

systemd would have killed the node after 60 s. The node now sends `EXTEND_TIMEOUT_USEC` while a connection is open, and the unit has `NotifyAccess=main`. `TimeoutStopSec=infinity` was rejected, because nothing would then end a node that hangs.
The test checks the message on a socket of its own; no real systemd has been tried.

**Unchanged on purpose.** A node that has left its history keeps the fixed deadline. `dev-cluster` still kills a node 45 s after it has asked it to stop.

**Cost.** A restart takes as long as the slowest transfer, and the node serves nobody else meanwhile. A client with a token can prolong that by reading slowly. A second SIGTERM ends the process at once.
A fetch that is still queued, or computes for 30 s without output, is cut as before.

**Tests.** The case `rolling-restart-cuts-long-git-clone`, and `test_drain.py`.
