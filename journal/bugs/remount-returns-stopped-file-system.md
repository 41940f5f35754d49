# A power-loss test got the stopped file system back

**Seen** once in a full run: `test_a_power_loss_after_a_fetch_damages_no_repository` got `EIO` after it had mounted its image again.

**Cause.** A test in another worker that creates a mount namespace gets a copy of every mount. The unmount then leaves the stopped ext4 alive, and `mount -o loop` reuses the image's loop
device, and so that file system. This mechanism gives the same error when provoked with `unshare --mount`; that it caused the one failure is an inference.

**Fix.** Before it mounts an image that is still attached, the helper replaces the image by a copy. No test's workload or check has changed.
