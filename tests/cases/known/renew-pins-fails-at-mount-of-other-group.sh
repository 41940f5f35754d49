#!/bin/bash
# Promise: `weir daemon renew-pins` renews the pins of each of the user's workspaces, mounted or not.
# Trigger: the user has mounted the workspace under another group than the command has, as after `newgrp`.
# Expected: the commit that its work rests on gets a pin. Failure: exit code 6, "only the user who mounted ... can enter it".
# CONTROL=1 uses the same group. Needs root and setpriv.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git switch -qc topic
commit_file art.psd v1
workspace=$WORK/workspace
git push -q "$REMOTE" main topic && weir -q clone --virtual "$REMOTE" "$workspace" && weir -q -C "$workspace" fetch || fail_setup "no mount"
git -C "$workspace" branch -q --no-track work origin/topic && git push -q "$REMOTE" :topic || fail_setup "no local branch"
touch -d @0 "$(git -C "$workspace" rev-parse --absolute-git-dir)/weir/pins-renewed" # A renewal is due.
is_control && group_id=$(id -g) || group_id=65534
output=$(setpriv --regid="$group_id" --clear-groups weir daemon renew-pins 2>&1) || report_wrong "the renewal exited with $?: $output"
has_pin() { weir admin --json pin list game | grep -q "$(git rev-parse topic)"; }
wait_until 10 has_pin || report_wrong "the commit has no pin: $output"
report_right "the commit is pinned"
