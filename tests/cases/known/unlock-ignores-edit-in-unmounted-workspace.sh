#!/bin/bash
# Promise: an unlock also checks the workspace that took the lock, if that is one of the user's clones on this machine.
# Trigger: that workspace is virtual, and is not mounted, as after `weir unmount` or `weir daemon stop`. It is intact.
# Expected: the unlock from another workspace is refused.
# Failure: it warns that it cannot check the workspace, and releases the lock. The next mount shows the edit.
# CONTROL=1 leaves it mounted.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
workspace=$WORK/virtual
weir -q clone --virtual "$(git config remote.origin.url)" "$workspace" && weir -q -C "$workspace" lock hero.psd || fail_setup "no lock"
echo edit >"$workspace/hero.psd"
is_control || weir -q unmount "$workspace" || fail_setup "no unmount"
output=$(weir unlock hero.psd 2>&1)
is_control || weir -q mount "$workspace" || fail_setup "no mount"
[ "$(cat "$workspace/hero.psd")" = edit ] || fail_setup "the edit is absent"
is_locked hero.psd || report_wrong "the lock was released beside an edit in the workspace that took it: $output"
report_right "the file is locked"
