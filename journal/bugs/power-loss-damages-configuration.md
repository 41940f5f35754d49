# A power loss after `git config` leaves the workspace without its configuration

Known from the journal, and reproduced on ext4 with `noauto_da_alloc`.

**Cause.** Git renames the new file over the old one without a sync, whatever `core.fsync` says.

**Fix.** Commands keep a durable backup of `config` and `config.worktree`, and restore a damaged file before they start Git, with a warning. A NUL, or an empty `config`, is always damage.
A disk loses whole blocks, so a truncated file is shorter than its backup and a multiple of 4,096 bytes, as an empty `config.worktree` is. A user can write that too, so it counts only if the boot id differs from the backup's. The damaged file is kept.

**Credentials.** A CI runner removes its `http.extraHeader` after the job, and a backup would keep it. So a file with such a key, or a URL with a user, has no backup, and behaves as before.

**What remains.** The restored file lacks the changes since the last `weir` command. Until a `weir` command has run, Git sees the damaged file. Submodules have no backup; a forced sync clones a damaged one again.

**Cost.** A few small reads in each command, and two syncs after each change of the file or reboot.

**Tests.** The four tests of the configuration in `test_workspace_loss_windows.py`.
