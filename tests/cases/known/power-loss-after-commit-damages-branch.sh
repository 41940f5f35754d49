#!/bin/bash
# Trigger: the workspace's file system (a private ext4 image, default options) loses power 7 s after `git commit`.
# Expected: the branch has the old or the new commit, and the workspace works.
# Failure: the branch names an empty object, or is empty itself, and Git and weir fail.
# Control: core.fsync=all.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file a first
git push -q $REMOTE main
truncate -s 128M $WORK/disk.img
mkdir $WORK/disk
mkfs.ext4 -q $WORK/disk.img && mount -o loop $WORK/disk.img $WORK/disk || fail_setup "no file system"
weir -q clone $REMOTE $WORK/disk/workspace || fail_setup "no clone"
cd $WORK/disk/workspace || exit 2
! is_control || git config core.fsync all
commit_file a "earlier work"
sync -f .
commit_file a "latest work"
cd $WORK || exit 2
sleep 7 # ext4 commits its journal after 5 s, and writes file data after 30 s.
xfs_io -x -c shutdown $WORK/disk || fail_setup "no shutdown of the file system"
weir daemon stop >/dev/null 2>&1
wait_until 10 umount $WORK/disk && mount -o loop $WORK/disk.img $WORK/disk || fail_setup "no remount"
cd $WORK/disk/workspace || exit 2
weir status >$WORK/status.log 2>&1
exit_code=$?
git log --oneline >$WORK/log.log 2>&1 && ((exit_code == 0)) || report_wrong "weir status exits with $exit_code; git log: $(head -1 $WORK/log.log); $(find .git/objects/?? -type f -empty | wc -l) empty objects"
report_right "HEAD is '$(git log -1 --format=%s)'"
