#!/bin/bash
# Known issue: a branch with no upstream is in no scope, so it is compared with the upstream of the current branch.
# Promise: `weir unlock --all` releases nothing if a local branch has an unsubmitted edit of a locked file.
# Trigger: ada locks hero.psd in the scope release, cherry-picks main's fix to a branch with no upstream, and unlocks on main.
# Expected: exit code 3, and the lock stays.
# CONTROL=1 sets the upstream of that branch to release.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
git push -q origin main:release && weir admin rule set game lock-scope release >/dev/null || fail_setup "no scope"
commit_file hero.psd fix && git push -q origin main || fail_setup "no fix on main"
git switch -q release && weir -q lock hero.psd >/dev/null || fail_setup "no lock"
git switch -qc backport && git cherry-pick -x main >/dev/null || fail_setup "no backport"
! is_control || git branch -qu origin/release
git switch -q main || fail_setup "no switch"
output=$(weir unlock --all 2>&1)
exit_code=$?
[ $exit_code = 3 ] && is_locked hero.psd && report_right "the unlock was refused"
[ $exit_code = 0 ] || fail_setup "the unlock exited with $exit_code: $output"
report_wrong "the lock was released beside an unpushed backport"
