#!/bin/bash
# Known issue: `weir unlock` waits with no message for a stopped mount that contains a registered workspace.
# Promise: the owner can release a lock from any workspace. If a mount does not answer, "the unlock says so after 5 seconds".
# Trigger: the process of a mount is stopped, and a linked worktree of another clone is inside that mount.
#   A workspace outside the mount took the lock, and has no edit.
# Expected: the unlock in a third workspace ends within 20 s, or names the mount. Failure: it waits with no message.
# CONTROL=1 does not stop the process.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
url=$(git config remote.origin.url)
weir -q clone --virtual "$url" "$WORK/mount" && weir -q clone "$url" "$WORK/second" || fail_setup "no workspaces"
git -C "$WORK/bob" worktree add -q "$WORK/mount/inner" && weir -q -C "$WORK/mount/inner" fetch || fail_setup "no workspace inside the mount"
weir -q -C "$WORK/second" lock hero.psd >/dev/null || fail_setup "no lock"
mount_pid=$(get_mount_pid) || fail_setup "no mount process"
is_control || kill -STOP "$mount_pid"
timeout --kill-after=2 20 weir unlock hero.psd >"$WORK/unlock.log" 2>&1
exit_code=$?
kill -CONT "$mount_pid"
((exit_code < 124)) || grep -qF "$WORK/mount" "$WORK/unlock.log" || report_wrong "the unlock still waited after 20 s; output: '$(cat "$WORK/unlock.log")'"
report_right "the unlock exited with $exit_code"
