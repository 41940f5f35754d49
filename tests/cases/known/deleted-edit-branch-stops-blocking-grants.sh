#!/bin/bash
# Trigger: ada pushes an edit under a lock to `repaint`, and unlocks. bob, who is refused the lock, deletes her branch.
# Expected: the deletion is refused, or the lock still is, since his HEAD lacks her unmerged edit.
# Failure: he is granted the lock and pushes a conflicting version to main.
# Control: no deletion.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd && git switch -qc repaint && commit_file hero.psd ada && git push -q origin repaint && weir -q unlock hero.psd || fail_setup "no edit branch"
cd $WORK/bob || exit 2
weir -q fetch
! weir -q lock hero.psd 2>/dev/null || fail_setup "the edit branch does not block the lock"
is_control || git push -q origin :repaint || report_right "the deletion is refused"
weir -q lock hero.psd 2>/dev/null || report_right "the lock is refused"
commit_file hero.psd bob
git push -q origin main
report_wrong "bob deleted ada's unmerged edit branch and was granted the lock; main has '$(git show origin/main:hero.psd)'"
