#!/bin/bash
# Promise: a voter that has lost its etcd data rejoins by itself, and removing members is online.
# Trigger: the leader's weir-server is paused while its etcd runs. Another of five voters restarts with no etcd data. The paused voter is
#   then removed.
# Expected: the first is promoted, and the removal ends. Failure: it stays a learner, or the paused voter stays `leaving`.
# CONTROL=1: a follower is paused.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 5 0
wait_until 20 is_healthy || fail_setup "the cluster is not healthy"
leader=$(get_leader) followers=()
for name in voter{1..5}; do [ "$name" = "$leader" ] || followers+=("$name"); done
paused=$leader rejoining=${followers[1]}
! is_control || paused=${followers[2]}
kill_process "$rejoining"
rm -r "$WORK/cluster/$rejoining/data/etcd" || fail_setup "no etcd directory"
kill -STOP "${PID[$paused]}" || fail_setup "no process of '$paused'"
start_node "$rejoining"
wait_until 60 grep -q "promoted the etcd member of voter $rejoining" "$WORK"/voter*.log ||
  report_wrong "$rejoining was not promoted while $paused was paused"
output=$(timeout 60 weir admin --url "${URL[${followers[0]}]}" member remove "$paused" 2>&1) ||
  report_wrong "member remove of the paused $paused exited with $?: $output"
