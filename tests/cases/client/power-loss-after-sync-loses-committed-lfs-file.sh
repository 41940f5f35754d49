#!/bin/bash
# Promise: a sync first makes Git's commits durable, since it then removes the working tree's copy. Needs root and git-lfs.
# Trigger: a file of Git LFS, which is on disk, is committed on a branch. `weir sync main` exits with 0, and the power fails.
# Expected: the branch still has the file's content. Actual: the removal and the commit are durable, and the object in .git/lfs is gone.
# CONTROL=1 stores the file without Git LFS.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
git lfs install --skip-repo >/dev/null || fail_setup "git-lfs is absent"
[ "$CONTROL" = 1 ] || echo '*.psd filter=lfs diff=lfs merge=lfs -text' >source/.gitattributes
echo 1 >source/file
commit_source first
push_source
mount_file_system disk 64M
git config --global weir.cacheSize 0
weir -q clone "$REMOTE" disk/workspace || fail_setup clone
head -c 300000 /dev/urandom >expected
git -C disk/workspace checkout -qb art
cp expected disk/workspace/hero.psd
wait_for_maintenance disk/workspace
sync -f disk
git -C disk/workspace add hero.psd
git -C disk/workspace commit -qm art || fail_setup commit
(cd disk/workspace && weir -q sync main) || fail_setup sync
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH discards whatever is not on disk.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' || fail_setup shutdown
wait_until 20 umount disk || fail_setup umount
mount -o loop disk.image disk || fail_setup mount
output=$(cd disk/workspace && weir -q sync art 2>&1)
status=$?
cmp -s expected disk/workspace/hero.psd ||
  report_wrong "the committed hero.psd is lost; .git/lfs/objects has $(find disk/workspace/.git/lfs/objects -type f -size +0 | wc -l) files with content;" \
    "'weir sync art' exited with $status: $(tail -n 1 <<<"$output")"
