# A save while a filter driver runs is lost

Known from the journal, as the longest of the windows in [concurrent-saves.md](../concurrent-saves.md): it lasted for the whole download of Git LFS. A test reproduced it. A failed driver also made the sync delete such a save.

**Cause.** Git wrote the filtered files at their paths, over whatever had appeared there.

**Fix.** Unless the checkout is forced or the first, Git writes into `weir-filtered-files` in the Git directory. Each file is then copied to a temporary name, and renamed without replacement like any other.
A prefix on each driver's command returns to the real working tree, so relative scripts, `%f` and `.lfsconfig` work as before. The attribute files on disk are copied beside the staged files.

**Rejected.** `git checkout-index --prefix`: it lets no driver delay files, so Git LFS would download one at a time. Renaming instead of copying: the file would lack its directory's group and default ACL, and may be on another file system.

**What remains.** The other windows in `docs/users/working-tree.md` last for two system calls or one clock tick, or need a file system without leases. No fix was tried. That page is now the only one that states the promise for real files.

**Cost.** Filtered files are written twice, and all of one sync must fit on the Git directory's file system. Not measured.

**Tests.** The first three of `test_workspace_loss_windows.py`.
