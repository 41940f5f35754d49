#!/bin/bash
# Trigger: all three voters are paused, weir.retryTimeout is 8 s, and a mount reads a file that is not cached.
# Expected: EIO after about 8 s. This script allows 17 s. Failure: each node adds 10 s.
# Control: the voters are killed, so that connections are refused.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
for name in a b c; do commit_file src/$name $name; done
git push -q $REMOTE main
git config --global weir.retryTimeout 8s
weir -q clone --virtual $REMOTE $WORK/workspace && ls -l $WORK/workspace/src >/dev/null || fail_setup "no mount"
for name in voter1 voter2 voter3; do
  if is_control; then kill_process $name; else kill -STOP ${PID[$name]}; fi
done
start_time=$SECONDS
cat $WORK/workspace/src/a 2>/dev/null && fail_setup "the file was cached"
duration=$((SECONDS - start_time))
((duration <= 17)) || report_wrong "the read waited for $duration s"
for name in "${!PID[@]}"; do kill -CONT ${PID[$name]}; done
is_control || wait_until 30 cat $WORK/workspace/src/a || report_wrong "the file stays unreadable"
report_right "the read failed after $duration s"
