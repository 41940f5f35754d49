#!/bin/bash
# Trigger: ada locks and edits a file in one workspace, and unlocks it in another.
# Expected: the unlock is refused, since the file has an unsubmitted edit.
# Failure: the lock is released.
# Control: she unlocks it in the first workspace.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q clone "$(git config remote.origin.url)" $WORK/laptop || fail_setup "no second workspace"
weir -q lock hero.psd || fail_setup "no lock"
echo edit >hero.psd
is_control || cd $WORK/laptop || exit 2
weir -q unlock hero.psd
is_locked hero.psd || report_wrong "the lock was released beside an edit in the workspace that took it"
report_right "the file is locked"
