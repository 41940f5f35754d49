# A filtered submodule does not fail over

Found by a model that had not written the code, testing the fixes of syncs and mounts. With `clone.filterSubmodules` and the node of the submodule's URL down, a sync to a stored commit exited with 9.

**Cause.** [Only the fetch tried other nodes](submodules-do-not-fail-over.md). The blobs are downloaded later, by `git checkout`.

**Fix.** If a Git command in a submodule reports a failed download from its promisor remote, it runs again against each other node. A checkout downloads before it writes a file, so it can be repeated. The fix depends on Git's message, and was tested with Git 2.39.

**Rejected.** Fetching every blob of the commit in advance: a sparse submodule does not need them.

**Test.** `tests/cases/client/filtered-submodule-does-not-fail-over.sh`.
