#!/bin/bash
# Trigger: a workspace moves to another file system, and the server then deletes the branch that its work rests on.
# Expected: the timer's command pins that commit. Failure: it does not find the workspace, and pins nothing.
# Control: the move stays on the file system.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git switch -qc topic
commit_file art.psd v1
git push -q $REMOTE main topic || fail_setup "no push"
weir -q clone $REMOTE $WORK/workspace && weir -q -C $WORK/workspace fetch || fail_setup "no workspace"
git -C $WORK/workspace branch -q --no-track work origin/topic
touch -d @0 $WORK/workspace/.git/weir/pins-renewed # A renewal is due.
mkdir $WORK/disk
is_control || mount -t tmpfs none $WORK/disk || fail_setup "no file system"
mv $WORK/workspace $WORK/disk/
git push -q $REMOTE :topic
output=$(weir daemon renew-pins 2>&1)
weir admin --json pin list game | grep -q "$(git rev-parse topic)" || report_wrong "the commit has no pin: $output"
report_right "the commit is pinned"
