# A forced sync deletes a submodule's repository, or a submodule outside the profile

Found by a model that had not written the code, testing the clients. `weir sync --force`, with no `--clean`, exited with 0 after it had deleted:

- a submodule whose `.git` is a directory, with its unpushed commits, if the target lacked the gitlink;
- a populated submodule outside the profile, with its untracked files.

**Cause.** The forced checkout removed the directory of every gitlink that was no longer checked out. It assumed that the repository is in `.git/modules`, and it did not tell a gitlink that leaves the profile from one that leaves the commit. Mounts had the same rule.

**Fix.** Before a forced checkout without `--clean` discards a directory, every `.git` directory below it moves to `weir-replaced-submodules`, with a warning. That covers a staged gitlink, and an untracked clone in the way of a file. The move precedes the intent log, and completing a checkout discards no directory, so no interruption skips it. A gitlink that the target still has keeps its directory. In a mount the command decides both, so an older mount process makes the sync fail and deletes nothing.

**Rejected.** Keeping the repositories under `--clean` too: it is documented to delete them, and a build agent would fill its disk.

**Cost.** One more walk of each discarded directory. In a mount the repository is copied.

**Tests.** `tests/cases/client/forced-sync-deletes-*.sh`, and `test_sync_obstacles.py` for mounts and the siblings.
