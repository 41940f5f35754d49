# A forced sync deletes the outputs in a submodule that the commit removes

Found by a model that had not written the code, testing the fixes of forced syncs. It is in 0.4.0 too.

**How it showed.** The output directory is `lib/out`, and the new commit removes the submodule `lib`. `weir sync --force`, with or without `--clean`, deleted the outputs. An unforced sync kept them.

**Cause.** The forced switch of a mount discarded the directory of a removed gitlink whole (`TreeSwitch::decide_paths`), before any clean ran.

**The rule.** Whatever is at or below an output directory is ignored content of every repository that has it, on either side of a submodule's boundary. Only `--clean-ignored`, or a blob of the commit at or above that path, removes it.
The rule also settles [an output directory that is a submodule](clean-deletes-outputs-that-are-submodule.md) and [a new submodule above one](new-submodule-above-output-directory-stops-sync.md).

**Fix.** If the removed submodule has an output directory that is not empty, the client removes everything else from it, and tells the mount to keep the directory. The mount has had that request since 0.4.0, for submodules outside a profile.
Without `--clean`, repositories among the removed entries are set aside as before. The same holds for a submodule that becomes a tree or leaves the profile. With no outputs, the switch is unchanged.
A kill between the two steps leaves an unpopulated submodule with its outputs, which a sync to either commit accepts.

A submodule that is itself at or below an output directory stays whole, as after an unforced sync, so a later commit can use it again. It loses its `.git` if the commit has a tree there.

**Two siblings.** `git clean` removes an untracked repository whole, with the ignored files in it. So a cleaning sync also deleted the outputs in a submodule that an earlier unforced sync had left, and in a removed nested submodule.
The clean now first removes the `.git` of each repository above an output directory, if Git lists it as untracked and does not ignore it. Those are repositories that the clean deleted anyway.

**Failed attempt.** Removing `lib/.git` before the clean, alone, changed nothing for the first case, since the switch had already removed the directory.

**Rejected.** Keeping the whole directory would leave the submodule's files behind after a forced sync. Moving the outputs aside and back would lose their path in a kill.

**What remains.** A mount process of 0.3.0 that still runs cannot keep the directory. It asks again, and the client then discards the directory as before. This is from reading its code.

**Cost.** Such a submodule is removed file by file through the mount. A clean with a repository above an output directory runs one more `git ls-files`.

**Tests.** The case `cleaning-sync-deletes-outputs-in-removed-submodule`, and the tests on submodules at the end of `test_output_directories.py`.
All fail without the fix, except three that check what must not change: `--clean-ignored`, a blob at that path, and an ignored repository.
