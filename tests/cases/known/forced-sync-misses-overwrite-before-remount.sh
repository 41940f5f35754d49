#!/bin/bash
# Known issue: the README describes it.
# Trigger: a job overwrites a tracked file in place and calls fdatasync, and the disk is cut off before ext4 has committed the new
#          times. It is mounted again in the same boot.
# Expected: a forced sync restores the file. Failure: it trusts the old times, as `git reset --hard` does, and exits with 0.
# Control: the job calls fsync.
. "$(dirname "$0")/../lib.sh"
start_cluster 1 0
commit_file database original
git push -q $REMOTE main
mount_file_system $WORK/disk 64M
run_step mount -o remount,commit=600 $WORK/disk
run_step weir -q clone $REMOTE $WORK/disk/workspace --agent
touch --date='1 hour ago' $WORK/disk/workspace/database
run_step weir -q -C $WORK/disk/workspace sync --force main
overwrite_and_cut_power $WORK/disk/workspace/database
run_step weir -q -C $WORK/disk/workspace sync --force main
grep -q original $WORK/disk/workspace/database || report_wrong "the forced sync keeps the job's content"
report_right "the file is restored"
