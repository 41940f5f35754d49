#!/usr/bin/env bash
# Promise: if the server does not answer, a request fails after at most weir.retryTimeout.
# Trigger: the only node is paused with SIGSTOP, weir.retryTimeout is 5 s, and `cat` reads a small file that is not cached.
# Expected: EIO after about 5 s. This script allows 25 s.
# Failure: EIO after 90 s. Each attempt waits for a stall timeout that weir.retryTimeout does not bound, and a failed read makes several.
# CONTROL=1 stops the node, so that connections are refused.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
mkdir source/src
for name in a b c; do head -c 5000 /dev/urandom >"source/src/$name"; done
commit_and_push_source
git config --global weir.retryTimeout 5s
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null && timeout 60 ls -l game/src >/dev/null || fail_setup clone
node_pid=$(python3 -c 'import json; print(json.load(open("cluster/cluster.json"))["nodes"][0]["pid"])')
if is_control; then stop_dev_cluster; else kill -STOP "$node_pid"; fi
start_time=$SECONDS
timeout 200 cat game/src/a >/dev/null 2>&1
elapsed_seconds=$((SECONDS - start_time))
is_control || kill -CONT "$node_pid"
((elapsed_seconds <= 25)) || report_wrong "the read waited for $elapsed_seconds s with weir.retryTimeout=5s"
echo "OK: the read ended after $elapsed_seconds s"
