#!/bin/bash
# Promise: a sync, submit or fetch first makes the branches of Git durable. Needs root and mkfs.xfs.
# Trigger: `git checkout` switches the branch, `weir sync` has nothing to change and exits with 0, and the power fails. The file system is XFS.
# Expected: the workspace works. Actual: .git/HEAD is empty, so neither Git nor weir finds a repository.
# CONTROL=1 also makes a commit, after which weir syncs HEAD.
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
git checkout -qb feature
git commit -q --allow-empty -m work
weir -q fetch || fail_setup fetch
sync -f .
git checkout -q main
[ "$CONTROL" = 0 ] || git commit -q --allow-empty -m "More work"
weir -q sync 2>/dev/null || fail_setup sync
cd "$WORK" || fail_setup cd
# FS_IOC_SHUTDOWN with the flag NOLOGFLUSH discards whatever is not on disk.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' || fail_setup shutdown
wait_until 20 umount disk || fail_setup umount
mount -o loop disk.image disk || fail_setup mount
cd disk/workspace || fail_setup cd
[ "$(git symbolic-ref HEAD 2>/dev/null)" = refs/heads/main ] || report_wrong ".git/HEAD has $(stat -c %s .git/HEAD) bytes; weir status prints: $(weir status 2>&1)"
