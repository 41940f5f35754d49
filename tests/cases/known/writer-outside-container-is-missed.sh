#!/bin/bash
# Known issue: the README describes it.
# Trigger: on a file system whose leases weir does not use, a sync in another PID namespace removes a file that is open for writing.
# Expected: the sync is refused, or the later write is kept. Failure: the write goes to a file with no name.
# Control: the sync runs in the writer's PID namespace.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
commit_file notes old
git push -q $REMOTE main
weir -q clone $REMOTE $WORK/workspace || fail_setup "no clone"
mkdir $WORK/disk
mount -t ramfs none $WORK/disk && cp -a $WORK/workspace $WORK/disk/ || fail_setup "no file system"
git rm -q notes && git commit -qm removal && git push -q $REMOTE main
cd $WORK/disk/workspace || exit 2
exec 3>>notes
is_control && container=() || container=(unshare --pid --fork --mount-proc)
"${container[@]}" weir -q sync 3>&-
exit_code=$?
((exit_code == 0 || exit_code == 3)) || fail_setup "the sync exits with $exit_code"
echo mine >&3
grep -qs mine notes || report_wrong "the sync exits with $exit_code, and the write is lost"
report_right "the write is kept"
