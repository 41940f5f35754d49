#!/bin/bash
# Promise: the owner can release a lock from any workspace; the check of another one "waits at most 5 seconds".
# Trigger: the process of a virtual workspace is stopped. That workspace took the lock, and has no edit.
#   With UNRELATED=1, a real-file workspace took the lock instead.
# Expected: the unlock in a third workspace ends within 40 s, or names the workspace that it waits for.
# Failure: it waits with no message until the mount's process continues.
# CONTROL=1 does not stop the process.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
url=$(git config remote.origin.url)
weir -q clone --virtual "$url" "$WORK/mount" && weir -q clone "$url" "$WORK/second" || fail_setup "no workspaces"
[ -n "${UNRELATED:-}" ] && workspace=$WORK/second || workspace=$WORK/mount
weir -q -C "$workspace" lock hero.psd >/dev/null || fail_setup "no lock"
mount_pid=$(weir daemon status | sed -n 's/.*mounts:.*"pid":\([0-9]*\).*/\1/p')
[ -n "$mount_pid" ] || fail_setup "no mount process"
is_control || kill -STOP "$mount_pid"
timeout --kill-after=2 40 weir unlock hero.psd >"$WORK/unlock.log" 2>&1
exit_code=$?
kill -CONT "$mount_pid"
((exit_code < 124)) || grep -qF "$WORK/mount" "$WORK/unlock.log" || report_wrong "the unlock still waited after 40 s; output: '$(cat "$WORK/unlock.log")'"
report_right "the unlock exited with $exit_code"
