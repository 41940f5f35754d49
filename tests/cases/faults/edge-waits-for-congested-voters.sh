#!/usr/bin/env bash
# Promise: an acknowledged push becomes visible everywhere within 5 seconds.
# Trigger: no voter can answer for 8 s, so the timeouts of an edge's reads grow. When the quorum returns, four of the five
#   voters get no packet from the edge, as if their links were congested.
# Expected: the edge shows a push through the fifth.
# Failure: it waits for each silent voter in turn, with the long timeouts.
# CONTROL=1: the edge reaches every voter.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 5 1
commit_random_file first 100
git push -q "$REMOTE" main || fail_setup "the first push failed"
commit_random_file second 100
start_process reader sh -c "while :; do git ls-remote ${URL[edge1]}/game.git; done"
etcd_pids=()
for name in voter2 voter3 voter4 voter5; do
  children=$(cat /proc/"${PID[$name]}"/task/*/children)
  etcd_pids+=("${children%% *}")
done
kill -STOP "${etcd_pids[@]}"
sleep 8
is_control || run_on_node edge1 nft "table ip faults { chain output { type filter hook output priority 0;
  ip daddr { ${HOST[voter2]}, ${HOST[voter3]}, ${HOST[voter4]}, ${HOST[voter5]} } drop; }; }" || fail_setup "nft failed"
kill -CONT "${etcd_pids[@]}"
wait_until 30 git push -q "$REMOTE" main || fail_setup "the push failed"
value=$(timeout 5 git ls-remote "${URL[edge1]}/game.git" main | cut -f1)
[ "$value" = "$(git rev-parse main)" ] || report_wrong "edge1 did not show the push within 5 s"
