#!/bin/bash
# Promise: after `weir push` and `weir sync` have exited with 0, a power loss costs only time. Needs root.
# Trigger: that sequence for a new branch, on ext4. Git writes refs/remotes/origin/feature, and weir does not sync it, since a fetch is meant to restore it.
# Expected: `weir fetch` works. Actual: the file is empty, and every `weir fetch` exits with 8.
# CONTROL=1 syncs that file.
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
git checkout -qb feature
git commit -q --allow-empty -m work
weir -q push -u origin feature >/dev/null || fail_setup push
weir -q sync || fail_setup sync
[ "$CONTROL" = 0 ] || sync .git/refs/remotes/origin/feature
cd "$WORK" || fail_setup cd
# FS_IOC_SHUTDOWN with the flag NOLOGFLUSH discards whatever is not on disk.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' || fail_setup shutdown
wait_until 20 umount disk || fail_setup umount
mount -o loop disk.image disk || fail_setup mount
cd disk/workspace || fail_setup cd
output=$(weir -q fetch 2>&1) || report_wrong "weir fetch exited with $?: $output"
