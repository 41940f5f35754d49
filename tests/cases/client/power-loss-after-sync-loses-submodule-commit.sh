#!/bin/bash
# Promise: a sync, submit or fetch first makes the commits of Git durable; guarantees.md says that the risk ends with it. Needs root.
# Trigger: the user commits in a submodule and records that commit in the workspace. `weir sync` exits with 0, and the power fails. The file system is ext4.
# Expected: both commits exist. Actual: the workspace's commit is durable, and names a commit of the submodule that is lost.
# CONTROL=1 passes --recurse-submodules, which flushes the whole file system.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
git config --global protocol.file.allow always
start_dev_cluster 1
git init -q library
git -C library commit -q --allow-empty -m first
git -C source submodule -q add "$WORK/library" library || fail_setup "submodule add"
commit_source first
push_source
mount_file_system disk 64M
git config --global weir.cacheSize 0
git config --global maintenance.auto false
weir -q clone --recurse-submodules "$REMOTE" disk/workspace || fail_setup clone
cd disk/workspace || fail_setup cd
git -C library checkout -qb feature
echo work >library/file
sync -f .
git -C library add file
git -C library commit -qm work || fail_setup commit
git commit -qam "Update the library" || fail_setup commit
options=()
[ "$CONTROL" = 0 ] || options=(--recurse-submodules)
weir -q sync "${options[@]}" 2>/dev/null || fail_setup sync
cd "$WORK" || fail_setup cd
# FS_IOC_SHUTDOWN with the flag NOLOGFLUSH discards whatever is not on disk.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' || fail_setup shutdown
wait_until 20 umount disk || fail_setup umount
mount -o loop disk.image disk || fail_setup mount
cd disk/workspace || fail_setup cd
commit=$(git rev-parse HEAD:library) || report_wrong "the workspace's commit is lost"
output=$(git -C library show "$commit:file" 2>&1)
[ "$output" = work ] || report_wrong "the submodule's commit $commit is lost: $(head -n 1 <<<"$output")"
