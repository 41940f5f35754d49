# The generated `.gitignore` of an output directory blocked a sync

**Found by** a model that had not written the code, testing the fixes of workspaces. It is a regression of [the fix for negated patterns](negated-pattern-exposes-outputs.md). When a commit added that path, every unforced sync exited with 3.

**Cause.** The checkout took the file for the user's. The same would hold for a commit that replaces the directory, and for the checkout of a submodule.

**Fix.** The file starts with a comment that identifies it. An unforced checkout removes it first, unless it is edited or committed, and writes it again afterwards if it is still needed, also after a failure. None is generated at a path that HEAD tracks, where it would be an edit.
A forced checkout leaves it, since it overwrites anyway, and cleaning a submodule needs its rule.

**Rejected.** An exception in the switch's comparison: it would need a second for directories, and a third for submodules. Undoing the generation would let `git add -A` stage outputs again.

**Cost.** Where such a file exists, each sync runs a few more Git processes. Removing it in every sync exposed the outputs, so [a later fix](interrupted-sync-exposes-outputs.md) removes it only if the commit replaces it.

**Tests.** The case `generated-gitignore-blocks-sync`, and the last three of `test_output_directories.py`.
