#!/bin/bash
# Promise: L8, and "An unmounted virtual workspace is mounted for the check, and unmounted again" (docs/users/locks.md).
# Trigger: an unmounted virtual workspace has locked and edited two files. Another workspace unlocks them in two parallel commands.
# Expected: both exit with 3. Failure: the first one's refused unmount makes the index unreadable (EIO) for the second,
#   which warns and releases its lock beside the edit.
# CONTROL=1 runs the commands in sequence.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file villain.psd v1
start_lock_project
workspace=$WORK/virtual
weir -q clone --virtual "$(git config remote.origin.url)" "$workspace" && weir -q -C "$workspace" lock hero.psd villain.psd || fail_setup "no lock"
echo edit | tee "$workspace/hero.psd" >"$workspace/villain.psd"
for round in $(seq 30); do
  wait_until 10 weir -q unmount "$workspace" || fail_setup "no unmount"
  weir unlock hero.psd >"$WORK/hero.log" 2>&1 &
  ! is_control || wait $!
  weir unlock villain.psd >"$WORK/villain.log" 2>&1
  wait $!
  is_locked hero.psd && is_locked villain.psd && continue
  weir -q mount "$workspace" && [ "$(cat "$workspace"/{hero,villain}.psd | xargs)" = "edit edit" ] || fail_setup "the edits are absent"
  report_wrong "round $round released a lock beside an edit: $(grep -h -e warning -e Unlocked "$WORK"/{hero,villain}.log)"
done
report_right "both files are locked"
