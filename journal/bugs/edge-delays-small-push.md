# An edge delayed a small push behind a large one

Known from the docs, and reproduced by models that had not written the code, testing storage and faults.

**How it showed.** While an edge downloaded 45 MB of history over a slow link, it listed a later small commit, and the fetch of that commit took 19 to 28 s.

**Cause.** An edge applies catalogs in order, and a request for an object that it lacks waited for the whole catalog.

**Fix.** On an edge, a read waits only until the running update of the catalog is 2 s old (`CatalogWaitLimit`). The handler then throws, and the edge passes the request to a voter, as it does while it starts.
The server keeps up to 4 MiB of the request's body for that. The limit applies only before the response has started, and not to the waits inside reads that several requests share.

**Rejected.** Passing on every read while the edge is behind: objects that it has cached would cross the slow link. Applying the later segment first: its commits may depend on the earlier one.

**Cost.** Requests that need new objects bypass the cache during a long download, each with its own transfer from the voter. An edge copies each small request body once.

**Not covered.** A request still waits if it is larger than 4 MiB, if it got a keepalive in the admission queue first, or if it starts the download itself, which happens while the edge is busy with another repository.
Indexing a large history after its download is not limited either.

**Tests.** The cases `edge-delays-small-push-behind-large-one` and `edge-delays-sync-behind-large-push`.
