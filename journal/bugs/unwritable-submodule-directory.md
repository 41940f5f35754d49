# A forced sync fails on a read-only submodule directory

Found by a model that had not written the code, testing the clients. For a user other than root, every forced sync exited with 9.

**Cause.** The workspace reset the modes of directories above its files, and the submodule those below its root. Neither reset the submodule's own directory.

**Fix.** The parent resets the directory of each gitlink, in mounts too. A forced update also grants the owner access to that of a submodule outside the profile.

**Tests.** `tests/cases/client/forced-sync-fails-on-unwritable-submodule-directory.sh`, and `test_sync_obstacles.py`.
