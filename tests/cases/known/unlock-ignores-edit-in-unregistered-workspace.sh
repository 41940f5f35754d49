#!/bin/bash
# Promise: an unlock also checks the workspace that took the lock, if that is one of the user's clones on this machine.
# Trigger: that workspace was cloned by stock Git and adopted, and has not fetched since. Neither `weir adopt` nor `weir lock`
#   registers it. The same holds for a copy of a workspace, and for a clone that was not adopted.
# Expected: the unlock from another workspace is refused. Failure: it releases the lock beside the edit, with no warning.
# CONTROL=1 runs `weir sync` before the lock, which registers the workspace.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
workspace=$WORK/adopted
git clone -q "$(git config remote.origin.url)" "$workspace" && weir -q -C "$workspace" adopt || fail_setup "no adopted clone"
! is_control || weir -q -C "$workspace" sync || fail_setup "no sync"
weir -q -C "$workspace" lock hero.psd || fail_setup "no lock"
echo edit >"$workspace/hero.psd"
output=$(weir unlock hero.psd 2>&1)
is_locked hero.psd || report_wrong "the lock was released beside an edit in the workspace that took it: $output"
report_right "the file is locked"
