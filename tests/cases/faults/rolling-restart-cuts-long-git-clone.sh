#!/usr/bin/env bash
# Promise: never truncated.
# Trigger: a clone by stock Git takes 50 s on a slow link, and its node gets SIGTERM, with the default drain_timeout.
# Expected: a response that still advances is finished.
# Failure: the pack is cut after 30 s.
# CONTROL=1: another node gets SIGTERM.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
for index in $(seq 16); do commit_random_file file$index 3000000; done
git push -q $REMOTE main || fail_setup "the push failed"
wait_until 30 is_healthy || fail_setup "the voters did not copy the push"
run_on_node voter1 tc qdisc add dev eth0 root tbf rate 8mbit burst 64kb latency 20ms || fail_setup "tc failed"
timeout --kill-after=2 200 git clone -q --bare $REMOTE $WORK/clone.git >$WORK/clone.out 2>&1 &
clone_pid=$!
has_received_pack_bytes() { [ -n "$(find $WORK/clone.git/objects/pack -size +1M)" ]; }
wait_until 30 has_received_pack_bytes || fail_setup "the clone did not begin"
is_control && kill ${PID[voter2]} || kill ${PID[voter1]}
wait $clone_pid || {
  cat $WORK/clone.out
  report_wrong "SIGTERM cut a clone that was still advancing"
}
