#!/bin/bash
# Trigger: the locked file has an uncommitted edit. `weir push -o unlock` sends a topic whose earlier edit of the file main already has,
#   so it would release nothing. During the upload, main is force-pushed to before that edit. A proxy only stalls the upload.
# Expected: the push is refused, or the lock stays.
# Failure: the lock is released, with a warning that the file was "edited during the push".
# Control: the force-push comes before the command.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_relay $((PORT + 1)) $((PORT + 11))
start_cluster 1 0 "listen = '127.0.0.1:$((PORT + 11))'"
start_lock_project
weir admin ref unprotect game HEAD >/dev/null && weir -q lock hero.psd && commit_file hero.psd v2 && git push -q origin main || fail_setup "no edit"
head -c 40M /dev/urandom >video.bin
git add video.bin
git commit -qm video
echo edit >hero.psd
rewind_main() {
  git -C $WORK/source -c "http.extraHeader=$(git config http.extraHeader)" push -qf http://127.0.0.1:$((PORT + 11))/game.git main || fail_setup "no force-push"
}
if is_control; then rewind_main; else touch $WORK/relay.hold; fi
weir push -o unlock origin HEAD:refs/heads/topic >$WORK/push.log 2>&1 &
push_pid=$!
if ! is_control; then
  wait_until 30 test -e $WORK/relay.held || fail_setup "no upload: $(cat $WORK/push.log)"
  rewind_main
  rm $WORK/relay.hold
fi
wait $push_pid
exit_code=$?
is_locked hero.psd && report_right "weir push exited with $exit_code"
report_wrong "weir push exited with $exit_code and released the lock beside an uncommitted edit: $(grep -m1 warning $WORK/push.log)"
