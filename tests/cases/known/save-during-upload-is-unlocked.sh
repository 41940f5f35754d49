#!/bin/bash
# Trigger: the locked file is saved while `weir submit --unlock` uploads. A proxy only stalls the upload.
# Expected: the file is still locked afterwards, since it has an unsubmitted edit.
# Failure: the lock is released, with a warning, and another user is granted it.
# Control: the file is saved before the command.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_relay $((PORT + 1)) $((PORT + 11))
start_cluster 1 0 "listen = '127.0.0.1:$((PORT + 11))'"
start_lock_project
weir -q lock hero.psd || fail_setup "no lock"
head -c 40M /dev/urandom >hero.psd
git commit -qam repaint
save_file() {
  echo edit >$WORK/new
  mv $WORK/new hero.psd
}
if is_control; then save_file; else touch $WORK/relay.hold; fi
weir submit --unlock >$WORK/submit.log 2>&1 &
submit_pid=$!
if ! is_control; then
  wait_until 30 test -e $WORK/relay.held || fail_setup "no upload: $(cat $WORK/submit.log)"
  save_file
  rm $WORK/relay.hold
fi
wait $submit_pid
exit_code=$?
is_locked hero.psd && report_right "weir submit exited with $exit_code"
weir -q -C $WORK/bob sync
report_wrong "weir submit exited with $exit_code and released the lock beside an edit ($(grep -m1 warning $WORK/submit.log)); bob: $(weir -C $WORK/bob lock hero.psd 2>&1)"
