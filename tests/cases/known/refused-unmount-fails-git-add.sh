#!/bin/bash
# Known issue (race): index.lock cannot be created while an unmount is being tried.
# Promise: Git works in a mount (V1), and an unmount of a mount that is in use is refused.
# Trigger: two loops of refused `weir unmount` commands run beside `git add` in the mount.
# Expected: Git succeeds. Actual: "Unable to create '.../.weir-ID/index.lock': Read-only file system".
# CONTROL=1 runs no unmount.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
workspace=$WORK/virtual
weir -q clone --virtual "$(git config remote.origin.url)" "$workspace" || fail_setup "no mount"
(cd "$workspace" && touch "$WORK/entered" && for index in $(seq 150); do echo $index >file && git add file; done 2>"$WORK/git.log"; touch "$WORK/done") &
wait_until 10 test -e "$WORK/entered" || fail_setup "no Git loop"
repeat_unmount() { until is_control || [ -e "$WORK/done" ]; do weir unmount "$workspace" >/dev/null 2>&1; done; }
repeat_unmount &
repeat_unmount
wait
[ ! -s "$WORK/git.log" ] || report_wrong "$(grep -c fatal "$WORK/git.log") of 150 commands failed: $(head -1 "$WORK/git.log")"
report_right "Git succeeded"
