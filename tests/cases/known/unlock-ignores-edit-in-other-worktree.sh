#!/bin/bash
# Trigger: the locked file has an uncommitted edit in a linked worktree, and `weir unlock` runs in the main one.
# Expected: exit code 3, and the lock stays.
# Failure: the lock is released, and another user is granted it.
# Control: the edit is in the main worktree.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd && git worktree add -q -b repaint $WORK/worktree || fail_setup "no lock or worktree"
is_control && echo edit >hero.psd || echo edit >$WORK/worktree/hero.psd
weir unlock hero.psd >/dev/null 2>&1
exit_code=$?
is_locked hero.psd && report_right "weir unlock exited with $exit_code"
report_wrong "weir unlock exited with $exit_code and released the lock beside an edit; bob: $(weir -C $WORK/bob lock hero.psd 2>&1)"
