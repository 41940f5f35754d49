#!/bin/bash
# Known issue: the README describes it.
# Trigger: a job overwrites a tracked file in place and calls fdatasync, and the power fails before ext4 has committed the new times.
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
sync --file-system $WORK/disk
python3 - $WORK/disk/workspace/database $CONTROL <<'PYTHON' || fail_setup "no power loss"
import fcntl, os, struct, sys
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
descriptor = os.open(sys.argv[1], os.O_WRONLY)
os.write(descriptor, b"modified")
(os.fsync if sys.argv[2] == "1" else os.fdatasync)(descriptor)
fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
PYTHON
wait_until 30 umount $WORK/disk || fail_setup "cannot unmount the disk"
cp $WORK/disk.image $WORK/surviving.image
run_step mount -o loop $WORK/surviving.image $WORK/disk
grep -q modified $WORK/disk/workspace/database || fail_setup "the write is lost"
run_step weir -q -C $WORK/disk/workspace sync --force main
grep -q original $WORK/disk/workspace/database || report_wrong "the forced sync keeps the job's content"
report_right "the file is restored"
