# A cleaning sync removed `weir.skipFilter` from a mount, and kept its LFS pointers

**Found by** a model that had not written the code, testing the fixes of workspaces. It is a regression of [the reset of conversions](cleaning-sync-keeps-conversions.md). The sync exited with 0, and the next one that changed an LFS file was refused.

**Causes.** A mount runs no smudge driver, so resetting a driver's settings there cannot give other bytes, only a refusal. And the checksum that tells a forced switch to examine unchanged files did not cover the drivers.

**Fix.** A mount keeps `weir.skipFilter` and `filter.*`, as in 0.4.0. The checksum covers the names of the drivers that would smudge, so a forced sync refuses their files however the setting was lost. Real files were checked: they are filtered again.

**Rejected.** Only the checksum. It is consistent, but every cleaning sync of an agent that had set the key as the error advises would have been refused.

**Linked worktrees.** The same tester's lead: cleaning the main worktree reset the settings under which the linked ones' files were written, so that their CRLF files became edits. Shared settings now stay while another worktree exists. The main one's `config.worktree` is still reset.

**What remains.** An earlier job's `weir.skipFilter` stays in a mount, and so do its settings if it has left a worktree. The README lists both.

**Cost.** If a smudge driver is configured, the first forced sync of a mount after the upgrade examines the attributes of every file.

**Tests.** The case `cleaning-sync-keeps-lfs-pointers-in-mount`, and `test_conversion_reset.py`.
