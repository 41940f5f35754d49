#!/bin/bash
# Promise: exit code 1 is only for a defect, and a sync without local work succeeds.
# Trigger: the workspace is on overlayfs, and an unrelated process maps a file outside it whose name contains a carriage return.
# Expected: the sync succeeds. Failure: it exits with 1 and std::out_of_range, since it splits a line of /proc/PID/maps there.
# Control: the name has no carriage return.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme old
git push -q $REMOTE main
mkdir $WORK/{lower,upper,scratch,merged}
mount -t overlay overlay -o "lowerdir=$WORK/lower,upperdir=$WORK/upper,workdir=$WORK/scratch" $WORK/merged || fail_setup "no overlayfs"
weir -q clone $REMOTE $WORK/merged/workspace || fail_setup "no clone"
commit_file readme new
git push -q $REMOTE main
is_control && name=cache.db || name=$'cache\r.db'
echo data >"$WORK/$name"
# The PID namespace has its own /proc, and the mapping lasts only as long as the sync.
output=$(unshare --pid --fork --mount-proc python3 -c 'import mmap, subprocess, sys
file = open(sys.argv[1], "rb")
mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
sys.exit(subprocess.call(sys.argv[2:]))' "$WORK/$name" weir -q -C $WORK/merged/workspace sync 2>&1) || report_wrong "exit code $?: $output"
report_right "the sync succeeds"
