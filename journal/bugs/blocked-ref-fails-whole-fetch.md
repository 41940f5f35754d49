# One ref that cannot be created fails the whole fetch

Found by a model that had not written the code, testing the clients. The server's tag `release/1` replaced `release`, which the workspace keeps. Every `weir fetch` then failed, and no branch advanced.

**Cause.** All refs are updated in one transaction.

**Fix.** If the transaction conflicts, the fetch drops the new refs that a local ref blocks, and repeats it. As Git does, it updates the others and then fails, naming both refs. The search runs only after a conflict, so a clone of many refs pays nothing.

**Rejected.** Deleting the old tag: a fetch keeps the tags that the server has deleted, and one may be the only name of a commit.

**Test.** `tests/cases/client/tag-below-deleted-tag-fails-every-fetch.sh`.
