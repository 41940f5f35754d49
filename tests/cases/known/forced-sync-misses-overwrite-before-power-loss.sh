#!/bin/bash
# Trigger: a job overwrites tracked files in place and calls fdatasync, and the power fails before ext4 has committed the new times.
#          One file stays, the next commit changes one, and one is in a submodule. An unforced sync runs first after the reboot.
# Expected: a forced sync restores the files. Failure: it trusts the old times, as `git reset --hard` does, and exits with 0.
# Control: the job calls fsync.
. "$(dirname "$0")/../lib.sh"
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no repository"
git init -q library
git config -f .gitmodules submodule.library.path library
git config -f .gitmodules submodule.library.url ../library.git
FILES=(kept changed library/kept)
seq 1000 | tee "${FILES[@]}" >/dev/null
commit_all library first
run_step git -C library push -q $WEIR_URL/library.git main
commit_and_push_source 2>/dev/null
mount_file_system $WORK/disk 64M
run_step mount -o remount,commit=600 $WORK/disk
WORKSPACE=$WORK/disk/workspace
run_step weir -q clone $REMOTE $WORKSPACE --agent --recurse-submodules
touch --date='1 hour ago' "${FILES[@]/#/$WORKSPACE/}"
run_step weir -q -C $WORKSPACE sync --force main
overwrite_and_cut_power "${FILES[@]/#/$WORKSPACE/}"
cat /proc/sys/kernel/random/uuid >$WORK/boot-id
run_step mount --bind $WORK/boot-id /proc/sys/kernel/random/boot_id

run_step weir -q -C $WORKSPACE sync
seq 1001 >changed
commit_and_push_source
run_step weir -q -C $WORKSPACE sync --force main
for file in "${FILES[@]}"; do
  cmp -s $file $WORKSPACE/$file || report_wrong "the forced sync keeps the job's content in $file"
done
report_right "the files are restored"
