#!/bin/bash
# Promise: an unlock also checks the workspace that took the lock, if that is one of the user's clones on this machine.
# Trigger: `weir unlock --all` releases locks of two other workspaces. The first by path cannot be checked, here for a damaged index
#   (an unmounted virtual workspace has the same effect). The second is intact and has an edit.
# Expected: the edit refuses the unlock. Failure: the first error ends the loop, and both locks are released.
# CONTROL=1 damages nothing.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file other.psd v1
start_lock_project
url=$(git config remote.origin.url)
weir -q clone "$url" "$WORK/first" && weir -q -C "$WORK/first" lock other.psd || fail_setup "no first lock"
weir -q clone "$url" "$WORK/second" && weir -q -C "$WORK/second" lock hero.psd || fail_setup "no second lock"
echo edit >"$WORK/second/hero.psd"
is_control || echo damage >"$WORK/first/.git/index"
output=$(weir unlock --all 2>&1)
is_locked hero.psd || report_wrong "the lock was released beside an edit in an intact workspace: $output"
report_right "the file is locked"
