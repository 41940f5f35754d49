# A new submodule above an output directory stops an unforced sync

Found by a model that had not written the code, testing the fixes of forced syncs.

**How it showed.** The output directory `lib/out` exists, even empty, and the new commit adds the submodule `lib`. `weir sync --recurse-submodules` moved HEAD and exited with 3: "its directory has untracked files". With `--force` the sync succeeded.

**Cause.** An unforced sync populated a submodule only in an empty directory, and the output directory is an entry of it.

**Fix.** That check skips [output directories](forced-sync-deletes-outputs-in-removed-submodule.md) and the directories above them. Any other entry still refuses. The clone needs no empty directory, since it runs in a working tree of its own.
The first checkout uses `--no-overwrite-ignore`, so an output at the path of a file of the submodule refuses too, unless it has that file's content.

**A regression of the fix,** found by a model that had not written the code. With a patched copy of the library in the output directory, the sync removed the unpatched files as those of a killed checkout, and Git then refused the patched one (`refused-sync-deletes-files-in-output-directory`).
In a submodule with an output directory, the sync now looks for obstacles first, and removes nothing if it finds one: a file with other content, a directory in place of a file, or the reverse (`test_refused_submodule_checkout_removes_no_output`).
The refusal leaves the new `.git`, which the next sync uses. Sparing outputs unless an update was interrupted was rejected, since an identical copy would then be refused.

**Tests.** The case `new-submodule-above-output-directory-stops-sync`, and `test_new_submodule_above_outputs_overwrites_no_file`. Both fail without the fix.
