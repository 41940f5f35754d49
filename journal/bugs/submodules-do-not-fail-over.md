# Submodules on the workspace's cluster do not fail over

Found by a model that had not written the code, testing the clients. With the node of the URL dead, the workspace synced and its submodules failed.

**Cause.** Stock Git fetches them, and knows one address.

**Fix.** After a failure, the fetch is repeated with `url.NODE.insteadOf` for each other node that the workspace remembers. The rewrite is on the command line, so no URL changes, and it stays for the checkout's lazy fetches.

**Rejected.** The remote helper: it would store promisor packs in a repository that has no promisor remote.

**A silent node.** Git has no timeout for a node that accepts the connection and never answers. It now gets `lowSpeedTime=10` for the URLs of the cluster's nodes, unless the user has set `http.lowSpeedTime`. Busy nodes can be silent too, so if all fail after a stall, one last attempt has no timeout (`test_submodule_failover.py`).

**Silence before the TLS handshake.** That timeout starts after the handshake, for which curl waits 5 minutes, and Git has no setting for it. So `weir` first requests `/healthz` from the node, with Git's settings and no token. If it is silent for 3 s, Git is directed to a node that answers, and failover tries silent nodes [last](slow-probe-prevents-submodule-failover.md).
If the fetch then fails everywhere, the original node gets the last attempt, since it may only be slow. A node that falls silent between the probe and one of Git's connections still costs the 5 minutes: only killing Git, or a proxy in `weir`, would end that.
Cost: one request, and two Git processes for each submodule that changes, if the cluster has several nodes.

**Other forms of URL** have [their own file](submodule-with-rewritten-url-fails-after-pause.md).

**Test.** `tests/cases/client/submodule-update-does-not-fail-over.sh`.
