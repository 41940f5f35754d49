# A save during the checkout of a submodule is lost

Known from the journal. A test reproduced it with a filter driver that saves a later file: the sync exited with 0, and the save was gone, in a mount too.

**Cause.** `git checkout` checks all files first, and later unlinks whatever it finds at their paths.

**Fix.** An unforced update now writes the files and the index with the workspace's own checkout, which orders each step with saves ([concurrent-saves.md](../concurrent-saves.md)). It then [moves HEAD and runs the hook](submodule-file-replaces-directory.md).
Git still fetches: if a blob is absent, `git diff-tree --shortstat` loads it from any server. That answers the objection in [submodules.md](../submodules.md). There is no intent log, since the marker of the update covers an interruption, and a repeated update restores the temporary names.
`lockable` and `weir.keepBlobs` do not apply, as before.

**A fault of the first version.** A kill left Weir's own `index.lock` in the submodule, which only the unforced path removed. The forced sync then failed. Both remove it now.

**Rejected.** Hard links to the old files, checked afterwards: they miss a save by rename. Removing the old files before Git runs: Git still overwrites a file that appears later.

**What remains.** Git writes the files of a first checkout, of the update modes `merge` and `rebase`, and of a submodule with sparse patterns that are not a cone or that ignore case, a split index, a reftable or replace refs.

**Cost.** One more read of the index and the configuration for each updated submodule. Not measured.

**Tests.** The two tests of saves in a submodule in `test_workspace_loss_windows.py`.

## Sparse submodules

At first Git still wrote the files of every sparse submodule, and `save-is-lost-in-sparse-submodule` lost a save there.

**Fix.** The checkout gets the submodule's own cone, and plans as it does for a workspace with a profile. It changes no setting and no pattern: a tree that would need `index.sparse` goes to Git, as before.
The diff that fetches absent blobs would have downloaded those outside the cone too, so in a sparse submodule it names the missing paths, in batches of 64 KiB.

**Other patterns stay with Git** (`save-is-lost-in-submodule-with-non-cone-patterns`). `PatternList::selects_file` could decide each file. But such patterns can exclude a `.gitattributes` that applies to an included file, which a cone cannot,
and the writer passes only checked-out attribute files to the filter drivers. By reading, Git LFS files would then be written as pointers, with exit code 0.

**A regression of the fix,** found by a model that had not written the code. The patterns `/*`, `!/*/`, `/assets/ui/` passed for a cone, so the sync wrote the excluded files of `assets/` (`sync-writes-excluded-files-in-non-cone-submodule`).
`read_sparse_state` ignores `core.sparseCheckoutCone`, and adds the missing parents. A submodule now goes to Git unless that setting is true and the file has every pattern of the cone.

**Cost.** A partial, sparse submodule makes one fetch for each batch. As in a workspace, patterns that were edited by hand apply only to the files that change, until `git sparse-checkout reapply`.

**Tests.** That case and `test_a_sparse_submodule_keeps_a_save_and_its_cone`, which fail without the fix. `test_a_partial_submodule_of_another_server_is_updated` checks which blobs are fetched.

## Cone patterns without the setting

Found by a model that had not written the code, testing the check of the patterns. If `core.sparseCheckoutCone` is unset, Git checked the submodule out, and a save was lost as with other patterns.

**Fix.** Git's other matcher lets the last matching pattern decide, and a path with no match inherits from its directory. For exactly the text that `git sparse-checkout set --cone` writes, that selects the cone's files.
It takes a gitlink for a directory, where a cone takes it for a file, so a commit with a `.gitmodules` stays with Git. So does any other order or spelling.

**Tests.** `save-is-lost-in-submodule-without-cone-setting`, and `test_a_sparse_submodule_keeps_a_save_and_its_cone` without the setting.
