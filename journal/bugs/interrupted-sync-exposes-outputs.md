# An interrupted sync left an output directory without its generated `.gitignore`

**Found by** a model that had not written the code, testing the second fixes of forced syncs. After Ctrl-C in an unforced sync, `git add -A` staged the outputs, and `git clean -fd` deleted them.

**Cause.** [The fix for a blocked sync](generated-gitignore-blocks-sync.md) removed every generated file for the whole switch and submodule update.

**Fix.** Each checkout, of the workspace or of one submodule, removes the file only if its target commit has that path, or another entry than a tree above it. Other syncs do not touch it.

**Failed attempt.** Calling the code for output directories from the submodule update made an include cycle. The sync passes two callbacks instead.

**What remains.** A sync that is interrupted in the very checkout that replaces the file, or that brings the first negated pattern, leaves the outputs exposed until the next sync or mount.
The case `interrupted-sync-to-negated-pattern-exposes-outputs` shows it with SIGINT during a clean, and is expected to fail. Two changes were considered and not made.
Writing the file before the clean would only shorten the interval, and would open repositories above the output directory that the clean has yet to remove.
Writing it before the checkout needs Git's verdict on rules that are not checked out yet, in every submodule too; without that verdict, any pattern such as `!.gitkeep` would create the file.

**Cost.** Where a generated file exists, a checkout runs up to one Git process for each component of its path.

**Tests.** The case `interrupted-sync-exposes-output-directories`, and `test_sync_does_not_rewrite_a_generated_gitignore`.
