# `weir adopt --undo` leaves most settings

Found by a model that had not written the code, testing the clients. A full clone stayed a partial one in Git's eyes.

**Cause.** The undo removed one key, and nothing recorded the others' earlier values.

**Fix.** The adoption records them in `weir.replacedSetting`, in the same write, and the undo restores them. If the clone has a filter or lacks an object, as after an eviction, the promisor remote and the settings of `git gc` stay: without them Git would call the repository corrupt, or prune local work. With no record, as after `weir clone` or an earlier release's adoption, only the helper is removed, as before.

**Test.** `tests/cases/client/adopt-undo-leaves-promisor-remote.sh`.
