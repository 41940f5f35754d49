# A mount inside a mount needs root, and the error said to install fuse3

**Found by** a model that had not written the code, testing the clients.

**Cause.** fusermount3 is setuid root, and must inspect the mount point. The outer mount admits only processes whose user ids are all those of its owner, so that fails with EACCES. One message served every failure to mount.

**Fix.** After a failure below a FUSE mount, the error names that cause and the remedy. The manual states the limit.

**Why it is still refused.** The outer mount would need `allow_root` or `allow_other`, which only an administrator can permit, in /etc/fuse.conf. A mount in a user namespace is invisible to the user's other processes.

**Test:** `mount-inside-mount-needs-root.sh`.
