# A shallow `git fetch` does not retry

Found by a model that had not written the code, testing the remote helper. A fetch that had waited in a node's queue, and was then refused, failed at once.

**Cause.** The response had begun, so the refusal came on side band 3, and the helper passed it to Git.

**Fix.** The helper already stores the response before Git sees it. It now treats that band as a failure of the node, and repeats the request within `weir.retryTimeout`.

**Test.** `tests/integration/test_shallow_fetch_retry.py`. The script that found it, with a real queue, passed too.
