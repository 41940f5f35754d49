#!/bin/bash
# Known issue: the README describes it.
# Trigger: the locked file is saved while the last request of `weir submit --unlock` is on its way.
# Expected: the file is still locked afterwards, since it has an unsubmitted edit.
# Failure: the lock is released, with a warning.
# Control: the file is saved before the command.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
weir -q lock hero.psd && commit_file hero.psd v2 || fail_setup "no locked edit"
start_process proxy python3 $HELPERS/push_proxy.py $((PORT + 12)) delay $WORK
wait_until 10 test -e $WORK/proxy.ready && git config http.proxy http://127.0.0.1:$((PORT + 12)) || fail_setup "no proxy"
! is_control || { echo edit >hero.psd && touch $WORK/resume; }
weir submit --unlock >$WORK/submit.log 2>&1 &
submit_pid=$!
if ! is_control; then
  wait_until 20 test -e $WORK/held || fail_setup "no request: $(cat $WORK/submit.log)"
  echo edit >hero.psd
  touch $WORK/resume
fi
wait $submit_pid
is_locked hero.psd || report_wrong "the lock was released beside an edit: $(grep -m1 warning $WORK/submit.log)"
report_right "the file is locked"
