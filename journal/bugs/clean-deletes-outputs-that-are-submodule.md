# A clean deletes the outputs if the output directory is itself a submodule

Open. Found by a model that had not written the code, testing the fixes of forced syncs.

**How it shows.** `lib` is both a submodule and an output directory. `weir sync --force --clean` deletes its untracked files.

**Cause.** `list_output_directories_in` returns only the output directories strictly below a submodule, so the submodule's clean excludes nothing.

**Why it is open.** No fix was tried. The submodule's reset would have to skip its clean, but still remove the untracked `.gitattributes` files that change its checkout, and so would the submodules below it. An output directory below the submodule's root is safe from the clean.

**Test.** `cleaning-sync-deletes-outputs-that-are-submodule`, expected to fail.
