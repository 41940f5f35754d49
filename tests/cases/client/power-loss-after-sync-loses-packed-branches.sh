#!/bin/bash
# Promise: a sync first makes Git's commits, branches and tags durable. Needs root and mkfs.xfs.
# Trigger: `git gc` has packed the refs, `weir sync` exits with 0, and the power fails. The file system is XFS.
# Expected: the local branch and tag exist. Actual: packed-refs has no content, so every packed ref is lost, also those that were on disk long before.
# CONTROL=1 leaves out `git gc`.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
mkdir disk
truncate -s 320M disk.image
mkfs.xfs -q disk.image || fail_setup mkfs.xfs
mount -o loop disk.image disk || fail_setup mount
git config --global weir.cacheSize 0
weir -q clone "$REMOTE" disk/workspace || fail_setup clone
git -C disk/workspace checkout -qb feature
echo work >disk/workspace/file
git -C disk/workspace commit -qam work || fail_setup commit
git -C disk/workspace tag milestone
commit=$(git -C disk/workspace rev-parse HEAD)
wait_for_maintenance disk/workspace
sync -f disk
[ "$CONTROL" = 1 ] || git -C disk/workspace gc -q || fail_setup gc
(cd disk/workspace && weir -q sync main) || fail_setup sync
wait_for_maintenance disk/workspace
# XFS_IOC_GOINGDOWN with XFS_FSOP_GOING_FLAGS_NOLOGFLUSH discards whatever is not on disk.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' || fail_setup shutdown
wait_until 20 umount disk || fail_setup umount
mount -o loop disk.image disk || fail_setup mount
actual=$(git -C disk/workspace rev-parse refs/heads/feature refs/tags/milestone 2>&1 | sort -u)
[ "$actual" = "$commit" ] ||
  report_wrong "the branch and the tag are lost; packed-refs has $(stat -c %s disk/workspace/.git/packed-refs) bytes, and Git lists $(git -C disk/workspace for-each-ref | wc -l) refs"
