#!/bin/bash
# Promise: a sync, submit or fetch first makes the branches and tags of Git durable. Needs root.
# Trigger: in a workspace with no local commit, the user creates a branch and a tag. `weir fetch` exits with 0, and the power fails. The file system is ext4.
# Expected: both exist. Actual: both files are empty, HEAD names a broken ref, and `weir status` exits with 8.
# CONTROL=1 makes a local commit first.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
mount_file_system disk 64M
git config --global weir.cacheSize 0
git config --global maintenance.auto false
weir -q clone "$REMOTE" disk/workspace || fail_setup clone
cd disk/workspace || fail_setup cd
[ "$CONTROL" = 0 ] || git commit -q --allow-empty -m work
sync -f .
git checkout -qb feature
git tag milestone
commit=$(git rev-parse HEAD)
weir -q fetch || fail_setup fetch
cd "$WORK" || fail_setup cd
# FS_IOC_SHUTDOWN with the flag NOLOGFLUSH discards whatever is not on disk.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' || fail_setup shutdown
wait_until 20 umount disk || fail_setup umount
mount -o loop disk.image disk || fail_setup mount
cd disk/workspace || fail_setup cd
actual=$(git rev-parse refs/heads/feature refs/tags/milestone 2>/dev/null | sort -u)
[ "$actual" = "$commit" ] || report_wrong "the branch and the tag are lost; weir status prints: $(weir status 2>&1)"
