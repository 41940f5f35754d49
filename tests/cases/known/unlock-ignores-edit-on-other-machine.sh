#!/bin/bash
# Known issue: the README describes it.
# Trigger: ada locks and edits a file in one workspace, and unlocks it on a machine that does not know that workspace.
# Expected: the unlock is refused, since the file has an unsubmitted edit.
# Failure: the lock is released.
# Control: both workspaces share a state directory, as on one machine.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd || fail_setup "no lock"
echo edit >hero.psd
is_control || export XDG_STATE_HOME=$WORK/laptop-state
weir -q clone "$(git config remote.origin.url)" $WORK/laptop || fail_setup "no second workspace"
weir -q -C $WORK/laptop unlock hero.psd
is_locked hero.psd || report_wrong "the lock was released beside an edit in the workspace that took it"
report_right "the file is locked"
