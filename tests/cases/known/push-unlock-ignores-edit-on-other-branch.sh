#!/bin/bash
# Trigger: a local branch has an unpushed edit of the locked file, and another edit of it is pushed with plain `-o unlock`.
# Expected: the push is refused, as `weir unlock` and `-o unlock=PATH` are, or the lock stays.
# Failure: the lock is released with no warning.
# Control: `-o unlock=hero.psd`.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd || fail_setup "no lock"
git switch -qc repaint
commit_file hero.psd unpushed
git switch -q main
commit_file hero.psd v2
is_control && option=unlock=hero.psd || option=unlock
weir push -o $option origin main >$WORK/push.log 2>&1
exit_code=$?
is_locked hero.psd && report_right "weir push exited with $exit_code"
report_wrong "weir push exited with $exit_code and released the lock, with an unpushed edit on repaint: $(tr '\n' ' ' <$WORK/push.log)"
