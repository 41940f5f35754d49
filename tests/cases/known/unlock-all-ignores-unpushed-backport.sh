#!/bin/bash
# Promise: L8, `weir unlock --all` releases nothing if a local branch has an unsubmitted edit of a locked file.
# Trigger: ada locks hero.psd in the scope release, cherry-picks main's fix there, switches to main and runs `weir unlock --all`.
# Expected: exit code 3, and the lock of release stays.
# Failure: the lock is released with no warning, since the edit is compared with the upstream of the current branch.
#   bob locks and submits the file on release, and ada's commit conflicts.
# CONTROL=1 runs the unlock on release.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
git push -q origin main:release && weir admin rule set game lock-scope release >/dev/null || fail_setup "no scope"
commit_file hero.psd fix && git push -q origin main || fail_setup "no fix on main"
git switch -q release && weir -q lock hero.psd >/dev/null && git cherry-pick -x main >/dev/null || fail_setup "no backport"
is_control || git switch -q main
output=$(weir unlock --all 2>&1)
exit_code=$?
[ $exit_code = 3 ] && is_locked hero.psd && report_right "the unlock was refused"
[ $exit_code = 0 ] || fail_setup "the unlock exited with $exit_code: $output"
(cd "$WORK/bob" && weir -q sync release && weir -q lock hero.psd && commit_file hero.psd v3 && weir -q submit --unlock) >/dev/null || fail_setup "bob cannot edit hero.psd"
git switch -q release || fail_setup "no switch"
weir -q submit >/dev/null 2>&1
report_wrong "'$output' beside an unpushed edit on release; bob has submitted the file since, and ada's submit exits with $?"
