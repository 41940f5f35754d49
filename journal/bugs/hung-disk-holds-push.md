# A voter whose disk hung held `weir push` with keepalives

Found by a model that had not written the code, with `fsfreeze` on one voter of three. The push was still waiting after 100 s, with `weir.retryTimeout` at 20 s, while other pushes succeeded.

## Cause

The handler blocked in a write, and another thread kept sending keepalives. The client has only a stall timeout.

## Fix

While a push with a nonce gets keepalives, `DiskProbe` writes and syncs a few bytes in the data directory each second. Once such a write has taken 5 s, the keepalives pause. The client's stall timeout then
moves the push to another node, and the nonce makes that safe. Stock Git cannot fail over, so it keeps its keepalives on a voter.

## Rejected

- A total deadline, or a repetition after a fixed time: a large push takes minutes on a healthy node.
- Keepalives only on the handler's progress: it also waits, rightly, for the queue, for memory and for its peers.
- A permanent probe: an idle node would write each second.

## Cost

The failover takes about 17 s. A slow push causes one small sync a second.

Test: `tests/cases/faults/hung-disk-holds-pushes-with-keepalives.sh`. It needs a frozen file system.
