#!/bin/bash
# Promise: W28, and docs/users/moving-workspaces.md: pins follow a moved workspace, or `weir daemon renew-pins` warns.
# Trigger: an older backup of the workspace is on one local disk, and the workspace moves to another local disk.
# Expected: the base of its local branch is pinned, or a warning. Actual: the search stops at the backup; no pin, no warning, exit code 0.
# CONTROL=1 makes no backup.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git switch -qc topic
commit_file art.psd v1
git push -q $REMOTE main topic || fail_setup "no push"
mkdir $WORK/disk $WORK/backup
mount -t tmpfs none $WORK/disk && mount -t tmpfs none $WORK/backup || fail_setup "no file systems"
weir -q clone $REMOTE $WORK/workspace && weir -q -C $WORK/workspace fetch || fail_setup "no workspace"
is_control || cp -a $WORK/workspace $WORK/backup/
git -C $WORK/workspace branch -q --no-track work origin/topic
touch -d @0 $WORK/workspace/.git/weir/pins-renewed # A renewal is due.
mv $WORK/workspace $WORK/disk/
git push -q $REMOTE :topic
output=$(weir daemon renew-pins 2>&1 && weir daemon renew-pins 2>&1) || report_right "the command fails: $output"
weir admin --json pin list game | grep -q "$(git rev-parse topic)" && report_right "the commit is pinned"
grep -q 'warning' <<<"$output" && report_right "the command warns"
report_wrong "the commit has no pin, and two runs of renew-pins print no warning: $(xargs <<<"$output")"
