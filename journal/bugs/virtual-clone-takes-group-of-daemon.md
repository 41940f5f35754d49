# A virtual clone under another primary group leaves a mount that its user cannot enter

**Found by** a model that had not written the code, testing the clients. After `newgrp`, beside a running daemon, the clone and then `weir unmount` exited with 7.

**Cause.** The mount's process is a child of the daemon and has its group id. FUSE admits only callers with the user id and the group id of the mount.

**Fix.** Each effective group id has its own daemon. The group that owns the existing directory keeps it, so old and new programs still find the same daemon; other groups get a suffix. `weir daemon stop` ends the daemons of all groups, so it still unmounts everything.

**Rejected.** Changing the child's group needs privilege. Refusing the clone leaves the user no way but to unmount the others. A suffix for every group hides a running daemon of the last release. The account's group from the password database is absent in many containers.

**Limits.** Below a setgid state directory of another group, a daemon of the last release is seen only by `weir daemon stop`. A mount is still closed to the same user under another group, and `restore-mounts` uses the group that it runs under. A mount's process has the daemon's supplementary groups.

**Test:** `virtual-clone-takes-group-of-daemon.sh`.
