#!/bin/bash
# Known issue: an equal version on a branch that has diverged is taken for a copy of the edit.
# Promise: `weir unlock` releases nothing if a local branch has an unsubmitted edit of the file.
# Trigger: main has an unpushed revert of hero.psd to v1. ada unlocks on a pushed branch that has diverged from main at v1.
# Expected: exit code 3, and the lock stays.
# CONTROL=1 unlocks on main.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
git switch -qc topic && commit_file notes.txt topic && git push -qu origin topic >/dev/null || fail_setup "no topic"
git switch -q main && commit_file hero.psd v2 && git push -q origin main || fail_setup "no edit on main"
weir -q lock hero.psd >/dev/null && git revert --no-edit HEAD >/dev/null || fail_setup "no revert"
is_control || git switch -q topic
output=$(weir unlock hero.psd 2>&1)
exit_code=$?
[ $exit_code = 3 ] && is_locked hero.psd && report_right "the unlock was refused"
[ $exit_code = 0 ] || fail_setup "the unlock exited with $exit_code: $output"
report_wrong "the lock was released beside an unpushed revert"
