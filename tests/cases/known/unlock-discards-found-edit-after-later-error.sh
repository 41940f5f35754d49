#!/bin/bash
# Promise: L8, and `weir unlock` "also checks the workspace that took the lock" (docs/users/locks.md).
# Trigger: that workspace has an uncommitted edit and a local branch that the server has deleted. Its URL is changed to
#   an unreachable one. ada unlocks from another workspace.
# Expected: exit code 3, since finding the uncommitted edit needs no server.
# Failure: the edit is found, the later query about the branch fails, and the lock is released with a warning.
# CONTROL=1 has no such branch. The URL is as unreachable.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
workspace=$WORK/second
(cd "$WORK/bob" && commit_file notes.txt old && git push -q origin main:old) || fail_setup "no branch"
weir -q clone "$(git config remote.origin.url)" "$workspace" || fail_setup "no second workspace"
is_control || git -C "$workspace" branch -q old origin/old
git -C "$workspace" push -q origin :old || fail_setup "no deletion"
weir -q -C "$workspace" lock hero.psd >/dev/null && echo edit >"$workspace/hero.psd" || fail_setup "no lock"
git -C "$workspace" remote set-url origin "http://ada:unused@127.0.0.1:$((PORT + 90))/game.git"
output=$(weir unlock hero.psd 2>&1)
exit_code=$?
[ $exit_code != 0 ] && is_locked hero.psd && report_right "the unlock was refused"
report_wrong "the lock was released beside an uncommitted edit: $(xargs -d '\n' <<<"$output")"
