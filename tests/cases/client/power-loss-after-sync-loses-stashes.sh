#!/bin/bash
# Promise: a sync, submit or fetch first makes the stashes of Git durable. Needs root and mkfs.xfs.
# Trigger: one of three stashes that are on disk is dropped, `weir sync` exits with 0, and the power fails. The file system is XFS.
# Expected: two stashes. Actual: logs/refs/stash is empty, so none is listed, and nothing reaches the oldest.
# CONTROL=1 drops none.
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
git config --global maintenance.auto false
weir -q clone "$REMOTE" disk/workspace || fail_setup clone
cd disk/workspace || fail_setup cd
for index in 1 2 3; do
  echo "work $index" >file
  git stash -q || fail_setup stash
done
weir -q fetch || fail_setup fetch
sync -f .
[ "$CONTROL" = 1 ] || git stash drop -q
expected=$(git stash list --format=%H)
weir -q sync || fail_setup sync
cd "$WORK" || fail_setup cd
# FS_IOC_SHUTDOWN with the flag NOLOGFLUSH discards whatever is not on disk.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' || fail_setup shutdown
wait_until 20 umount disk || fail_setup umount
mount -o loop disk.image disk || fail_setup mount
cd disk/workspace || fail_setup cd
[ "$(git stash list --format=%H)" = "$expected" ] || report_wrong "$(git stash list | wc -l) of $(wc -l <<<"$expected") stashes remain"
