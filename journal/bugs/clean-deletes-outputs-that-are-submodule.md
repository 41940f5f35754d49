# A clean deletes the outputs if the output directory is itself a submodule

Found by a model that had not written the code, testing the fixes of forced syncs.

**How it showed.** `lib` is both a submodule and an output directory. `weir sync --force --clean` deleted its untracked files.

**Cause.** `list_output_directories_in` returned only the output directories strictly below a submodule, so the submodule's clean excluded nothing. The same held for a submodule inside an output directory.

**Fix.** It returns `.` for a submodule at or below an output directory. By [the rule for outputs](forced-sync-deletes-outputs-in-removed-submodule.md) every untracked file there is ignored, so `--clean` skips that submodule and those below it.
Its tracked files are still reset, and `--clean-ignored` still cleans it. An untracked `.gitattributes` that converts its files stops the sync, as an ignored one does in any submodule.

**Rejected.** A pattern `*` in the submodule's `info/exclude` would outlast the setting, and hide new source files from `git status`.

**Tests.** The case `cleaning-sync-deletes-outputs-that-are-submodule`, and `test_submodule_that_is_an_output_directory_keeps_outputs`. Both fail without the fix.
