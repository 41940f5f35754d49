#!/bin/bash
# Promise: an unpushed edit on a branch of another scope does not refuse an unlock, if the user holds the lock there.
# Trigger: that branch was pushed without --set-upstream.
# Expected: the submit to release succeeds, and the lock of main stays.
# CONTROL=1 sets the upstream.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
git push -q origin main:release && weir admin rule set game lock-scope release >/dev/null || fail_setup "no scope"
weir -q lock hero.psd >/dev/null || fail_setup "no lock on main"
git switch -qc topic && commit_file other 1 && weir -q push origin topic || fail_setup "no topic"
is_control && git branch -qu origin/topic || git config --remove-section branch.topic 2>/dev/null
commit_file hero.psd unpushed || fail_setup "no commit on topic"
git switch -q release && weir -q lock hero.psd >/dev/null && commit_file hero.psd v2 || fail_setup "no edit on release"
output=$(weir submit --unlock 2>&1) || report_wrong "the submit exited with $?: $output"
! weir -q -C "$WORK/bob" lock hero.psd >/dev/null 2>&1 || report_wrong "the lock of main was released"
report_right "the submit has landed"
