# The renewal of pins fails at a mount of another user or group

Known from a model's reading of the code, and then reproduced. The kernel denies all access to a FUSE mount unless both the user and the group are those that mounted it.

**How it showed.** Both cases exited with 6, "only the user who mounted ... can enter it".

- Another user has mounted a workspace at the path of a deleted one. `weir daemon renew-pins` and `weir daemon restore-mounts` failed in every run.
- The user has mounted a workspace after `newgrp`. The timer's `renew-pins` failed, and renewed nothing for it.

A foreign mount at any other path did no harm.

**Cause.** `find_git_directory` refuses such a mount, so it had no id, and a virtual workspace without an id counts as the registered one. The renewal called the same function, although it never enters the mount.

**Fix.** Both use `find_git_directory_from_outside`, which returns the directory beside a mount that is in the mount table. The foreign mount then has another id than the record, and the command warns of a missing workspace. The user's own mount is renewed.

**Unchanged.** `restore-mounts` still exits with 6 for the user's own workspace that is mounted under another group. That error is right, since the session cannot enter the workspace.
It is the limit that [the manual](../../docs/users/virtual-workspaces.md) states. In a run with two workspaces, the error named that one and left it mounted, and the other was restored.

**Tests.** The cases `foreign-mount-at-old-path-fails-daemon-commands` and `renew-pins-fails-at-mount-of-other-group`. Both fail without the fix. They change the group only; another user id was not tried.
