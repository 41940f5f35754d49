#!/usr/bin/env bash
# Promise: weir changes node and retries while a majority works; a command fails after weir.retryTimeout
#   without progress.
# Trigger: the disk of one voter hangs (fsfreeze of the script's own image), and weir pushes. weir chooses a node at random, so
#   the script repeats this until it chooses that voter.
# Expected: the push moves to one of the two healthy voters, and succeeds.
# Failure: the voter's handler blocks in a write while its connection keeps sending keepalives, so weir never leaves it. The push
#   hangs for as long as the disk does, although other pushes succeed. weir.retryTimeout (20 s here) has no effect.
# CONTROL=1: the whole node is paused instead.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
git config --global weir.retryTimeout 20s
commit_random_file first 100
git push -q $REMOTE main && weir clone $REMOTE $WORK/agent >/dev/null 2>&1 || fail_setup "no workspace"
move_to_own_disk voter3
has_push_ended() { ! kill -0 $push_pid; }
cd $WORK/agent || exit 2
for attempt in $(seq 20); do
  commit_random_file file$attempt 1000
  wait_until 30 is_healthy || fail_setup "voter3 did not catch up"
  if is_control; then kill -STOP -- -${PID[voter3]}; else fsfreeze --freeze $OWN_DISK || fail_setup "fsfreeze failed"; fi
  timeout 100 weir push >$WORK/push.out 2>&1 &
  push_pid=$!
  if ! wait_until 15 has_push_ended; then
    timeout 20 git -C $WORK/source push -q $REMOTE main:refs/heads/probe$attempt || fail_setup "the healthy voters accept no push"
  fi
  wait $push_pid || report_wrong "with one hung disk of three, weir push exited with $? (124: still waiting after 100 s), while another push succeeded"
  if is_control; then kill -CONT -- -${PID[voter3]}; else fsfreeze --unfreeze $OWN_DISK; fi
done
