#!/bin/bash
# Promise: an unforced sync is refused only for local work or a file of its own workspace that is open for writing.
# Trigger: two overlayfs mounts have one workspace as their lower layer. A process maps a tracked file for writing in the first.
# Expected: a sync in the second succeeds. Failure: it exits with 3, since both files have the same name and inode number.
# Control: the mapping has ended.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file assets.db old
git push -q $REMOTE main
mkdir $WORK/lower
weir -q clone $REMOTE $WORK/lower/workspace || fail_setup "no clone"
for name in first second; do
  mkdir $WORK/$name $WORK/$name.{upper,scratch}
  mount -t overlay overlay -o "lowerdir=$WORK/lower,upperdir=$WORK/$name.upper,workdir=$WORK/$name.scratch" $WORK/$name || fail_setup "no overlayfs"
done
commit_file assets.db new
git push -q $REMOTE main
start_process editor python3 -c 'import mmap, sys, time
file = open(sys.argv[1], "r+b")
mapping = mmap.mmap(file.fileno(), 0)
open(sys.argv[2], "w").close()
time.sleep(100)' $WORK/first/workspace/assets.db $WORK/mapped
wait_until 10 test -e $WORK/mapped || fail_setup "no mapping"
is_control && kill_process editor
output=$(weir -q -C $WORK/second/workspace sync 2>&1) || report_wrong "exit code $?: $output"
report_right "the sync succeeds"
