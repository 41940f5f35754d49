# A power loss after `git config` leaves the workspace without its configuration

Known from the journal, and reproduced on ext4 with `noauto_da_alloc`.

**Cause.** Git renames the new file over the old one without a sync, whatever `core.fsync` says.

**Fix.** Commands keep a durable backup of `config` and `config.worktree`, and restore a damaged file before they start Git, with a warning. A NUL, or an empty `config`, is always damage.
A disk loses whole blocks, so a truncated file is shorter than its backup and a multiple of 4,096 bytes, as an empty `config.worktree` is. A user can write that too, so it counts only if the boot id differs from the backup's. The damaged file is kept.

**Credentials.** A CI runner removes its `http.extraHeader` after the job, and a backup would keep it. At first such a file had no backup, so a power loss left that workspace unusable. Now the backup omits those keys and the users of URLs, and keeps section headers, so that later keys stay in their section. The warning says to add the credentials again. The check for truncation compares two redacted sizes. A hard link to the old file was rejected, since it would keep the credential too.

**What remains.** The restored file lacks the changes since the last `weir` command. Until a `weir` command has run, Git sees the damaged file. Submodules have no backup; a forced sync clones a damaged one again.

**Cost.** A few small reads in each command, and two syncs after each change of the file or reboot.

**Tests.** The five tests of the configuration in `test_workspace_loss_windows.py`.
