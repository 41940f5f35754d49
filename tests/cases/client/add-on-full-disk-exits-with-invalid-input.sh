#!/usr/bin/env bash
# Promise: exit code 9 for a local I/O failure, such as a full disk; 2 means that repeating cannot help. Needs root, for a loop device.
# Trigger: "weir add" of a 1 MiB file on a full disk.
# Expected: exit code 9, as for a file above 4 MiB.
# Failure: exit code 2 ("invalid_input").
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
mount_file_system disk 32M
weir -q clone "$REMOTE" disk/game || fail_setup clone
cd disk/game || exit 2
head -c 1M /dev/urandom >texture.png
sync -f .
[ "$CONTROL" = 1 ] || fallocate -l $(($(df -k --output=avail . | tail -1) - 200))K ../filler || fail_setup fallocate
output=$(weir add texture.png 2>&1)
status=$?
[ $status = 0 ] || [ $status = 9 ] || report_wrong "weir add exited with $status: $output"
