#!/bin/bash
# Promise: the owner can release a lock from any workspace, also if the one that took it is unusable.
# Trigger: the workspace that took the lock has no edit, and a `weir sync` there is stopped during its fetch, as by Ctrl-Z.
# Expected: the unlock ends within 20 s, or its message names the workspace that it waits for.
# Failure: it waits without a timeout, "for another weir command in this workspace", where none runs.
# CONTROL=1 resumes the sync first.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
workspace=$WORK/laptop
weir -q clone "$(git config remote.origin.url)" "$workspace" && weir -q -C "$workspace" lock hero.psd || fail_setup "no lock"
is_workspace_busy() { grep -Eq "FLOCK +ADVISORY +WRITE +${PID[sync]} [^ ]*:$(stat -c %i "$workspace/.git") " /proc/locks; }
kill -STOP "${PID[voter1]}" # The sync cannot end before it is stopped.
start_process sync weir -C "$workspace" sync
wait_until 4 is_workspace_busy || fail_setup "the sync has not locked the workspace"
kill -STOP "${PID[sync]}"
kill -CONT "${PID[voter1]}"
! is_control || kill -CONT "${PID[sync]}"
output=$(timeout 20 weir unlock hero.psd 2>&1)
[ $? != 124 ] || [[ $output = *"$workspace"* ]] || report_wrong "the unlock still waited after 20 s: $output"
report_right "the unlock ended or named the workspace"
