#!/bin/bash
# Promise: no `weir` command fails while a majority works, and removing members is online.
# Trigger: the leader's weir-server is paused while its etcd runs. Another of five voters is removed.
# Expected: the removal ends.
# Failure: the voter stays `leaving`. The script gives up after 60 s.
# CONTROL=1: a follower is paused.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 5 0
wait_until 20 is_healthy || fail_setup "the cluster is not healthy"
leader=$(get_leader) followers=()
for name in voter{1..5}; do [ "$name" = "$leader" ] || followers+=("$name"); done
paused=$leader
! is_control || paused=${followers[2]}
kill -STOP "${PID[$paused]}" || fail_setup "no process of '$paused'"
output=$(timeout 60 weir admin --url "${URL[${followers[0]}]}" member remove "${followers[1]}" 2>&1) ||
  report_wrong "member remove exited with $? while $paused was paused: $output"
