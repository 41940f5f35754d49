# A failed update leaves a submodule with files of two commits (open)

Known from the journal, and reproduced with a required filter driver that fails on a new file.

**How it shows.** The files before that one are new, and HEAD and the index are old. Once the driver works, the same sync completes the update. A sync back to the old commit exits with 3, since it cannot tell the new files from edits. Nothing is lost, and `--force` repairs it.
A kill was not run. By reading, it leaves the same state, and a partly written file then blocks the repetition too.

**Cause.** [The checkout of a submodule](save-lost-in-submodule.md) writes no intent log, so nothing undoes or completes it.

**The likely fix, not built.** Write the log into the submodule's repository after the inspection, undo after a `FilterError`, and complete a log before the next unforced update, as for the workspace itself.
It must also drop the log in a forced update and when the directory is created again, and run `post-checkout` after a completion. Stock Git in the submodule knows no such log, so a user can repair and edit the files beside a stale one.
It adds a path that removes files, and there was no time to test that under kills and power losses.

**Test.** The case `failed-filter-leaves-submodule-half-updated`, which is expected to fail.
