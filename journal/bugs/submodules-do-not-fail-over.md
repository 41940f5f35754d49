# Submodules on the workspace's cluster do not fail over

Found by a model that had not written the code, testing the clients. With the node of the URL dead, the workspace synced and its submodules failed.

**Cause.** Stock Git fetches them, and knows one address.

**Fix.** After a failure, the fetch is repeated with `url.NODE.insteadOf` for each other node that the workspace remembers. The rewrite is on the command line, so no URL changes, and it stays for the checkout's lazy fetches.

**Rejected.** The remote helper: it would store promisor packs in a repository that has no promisor remote.

**Not fixed.** A node that accepts the connection and never answers blocks Git until its own timeouts. A URL with a user name is not rewritten.

**Test.** `tests/cases/client/submodule-update-does-not-fail-over.sh`.
