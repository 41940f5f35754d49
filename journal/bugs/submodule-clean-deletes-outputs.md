# Cleaning a submodule deleted outputs that a new negated pattern exposed

**Found by** a model that had not written the code, testing the second fixes of forced syncs. It is in 0.4.0 too. A submodule's new commit brought `!*/` and `!*.c`, and `sync --force --clean` deleted `lib/out/generated.c`.

**Cause.** In a submodule only ignore files protected an output directory, and the generated `.gitignore` is written after the clean.

**Fix.** A submodule's clean gets its output directories as `--exclude` options, which outrank every ignore file, as the workspace's own clean already did. So does the earlier removal of untracked `.gitattributes` files.

**Rejected.** Generating the `.gitignore` before the clean: a build or a commit can replace that file.

**Tests.** The case `cleaning-sync-deletes-outputs-after-new-negated-pattern`, and `test_clean_keeps_outputs_that_a_submodule_does_not_ignore`.
