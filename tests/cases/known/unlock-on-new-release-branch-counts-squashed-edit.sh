#!/bin/bash
# Known issue: a never-pushed branch with its own scope has no tip to compare an edit with.
# Promise: L8, `weir unlock` refuses only for an unsubmitted edit.
# Trigger: the local branch art was squashed into main and pushed. ada creates release/2, which has its own scope, from that main,
#   locks hero.psd, edits nothing, and unlocks.
# Expected: the lock is released, since release/2 and origin/main both have art's version. Actual: exit code 3 for refs/heads/art.
# CONTROL=1 pushes release/2 first.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir admin rule set game lock-scope 'release/*' >/dev/null 2>&1 || fail_setup "no scope"
git switch -qc art && commit_file hero.psd v2 && git switch -q main && git merge -q --squash art >/dev/null && git commit -qm squash && git push -q origin main || fail_setup "no squash"
git switch -qc release/2
! is_control || git push -q origin release/2 || fail_setup "no push"
weir -q lock hero.psd >/dev/null || fail_setup "no lock"
output=$(weir unlock hero.psd 2>&1) || report_wrong "the unlock exits with $?: $output"
report_right "the lock is released"
