#!/bin/bash
# Needs root, for a private tmpfs.
# Trigger: the workspace's file system is full when `weir lock` runs.
# Expected: it exits with 0, takes no lock, or says that the lock was granted.
# Failure: it exits with 9 and names only the write error, while the server has granted the lock.
# Control: the file system has space.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
echo '*.psd lockable' >.gitattributes
git add .
commit_file other.psd v1
start_lock_project
mkdir $WORK/disk
mount -t tmpfs -o size=8m tmpfs $WORK/disk || fail_setup "no tmpfs"
weir -q clone "$(git remote get-url origin)" $WORK/disk/workspace || fail_setup "no clone"
cd $WORK/disk/workspace || exit 2
weir -q lock other.psd || fail_setup "no first lock"
is_control || head -c 9M /dev/zero >$WORK/disk/filler 2>/dev/null
weir lock hero.psd >$WORK/lock.log 2>&1
exit_code=$?
((exit_code != 0)) && is_locked hero.psd && ! grep -qiE 'granted|locked' $WORK/lock.log || report_right "exit code $exit_code: $(cat $WORK/lock.log)"
report_wrong "the server granted the lock, but weir lock exited with $exit_code: $(cat $WORK/lock.log)"
