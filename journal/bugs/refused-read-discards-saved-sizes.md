# A refused read broke a mount's next offline start

**Found by** a model that had not written the code, testing the fixes of clones, mounts and timeouts. A token was revoked and one read failed. In the next mount, with no node reachable, the directory and the index gave `EIO`.

**Cause.** A regression: [the repair of wrong sizes](wrong-size-is-saved.md) discarded a directory's saved sizes after every error but an outage.

**Fix.** Only the errors that a wrong size can cause discard them: `corruption`, and `not_found` or `invalid_input` for a blob that is stated to be large. A refused credential, an expired blob and a full disk no longer do.

**Cost.** Damaged content or a lost large blob gives the same codes, so the next mount then still needs a node for that directory.

**Tests:** the case `refused-read-discards-saved-sizes`, and `test_wrong_size_is_fetched_again_by_the_next_mount` for the other direction.
