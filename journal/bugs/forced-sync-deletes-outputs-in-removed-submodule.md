# A forced sync deletes the outputs in a submodule that the commit removes

Open. Found by a model that had not written the code, testing the fixes of forced syncs. It is in 0.4.0 too.

**How it shows.** The output directory is `lib/out`, and the new commit removes the submodule `lib`. `weir sync --force`, with or without `--clean`, deletes the outputs. An unforced sync keeps them.

**Cause.** The forced switch of a mount discards the directory of a removed gitlink whole (`TreeSwitch::decide_paths`), before any clean runs.

**Failed attempt.** The first guess was that `git clean` removes `lib` as a nested repository. Removing `lib/.git` before the clean changed nothing, and was reverted.

**A possible fix.** Keep that directory in the switch if it contains an output directory, and have the clean remove its `.git` first. A later commit must still be able to put a submodule or a tree there.
That changes the switch, the clean and the update of submodules, and was too large to release untested.

**Test.** `cleaning-sync-deletes-outputs-in-removed-submodule`, expected to fail.
