# A new submodule above an output directory stops an unforced sync

Open. Found by a model that had not written the code, testing the fixes of forced syncs.

**How it shows.** The output directory `lib/out` exists, even empty, and the new commit adds the submodule `lib`. `weir sync --recurse-submodules` moves HEAD and exits with 3: "its directory has untracked files". With `--force` the sync succeeds.

**Cause.** An unforced sync populates a submodule only in an empty directory, and the output directory is an entry of it.

**Why it is open.** No fix was tried. Nothing is lost, and the error says what to move.

**Test.** `new-submodule-above-output-directory-stops-sync`, expected to fail.
