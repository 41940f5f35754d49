#!/usr/bin/env bash
# Promise: a node that is short of memory refuses requests.
# Trigger: up to 8 pushes that create 500,000 refs (half the documented limit) or, from the fourth on, 200,000. Each voter has a memory limit of 2 GiB.
# Expected: each push is accepted or refused, and every voter keeps running.
# Failure: voters die of SIGABRT, often a majority at once: std::bad_alloc leaves the thread of the log follower, or
#   trips an assertion in rocksdb::WriteBatch::Put during the save of the state.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_cluster 3 0
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the first push failed"
((CONTROL)) && ref_count=5000 || ref_count=500000
for round in 1 2 3 4 5 6 7 8; do
  ((CONTROL || round < 4)) || ref_count=200000
  python3 - $REMOTE $(git rev-parse HEAD) $round $ref_count <<'END'
import sys
from packs import *
url, commit_id, round, ref_count = sys.argv[1:]
try:
    updates = [(ZERO_ID, commit_id, f"refs/heads/{round}/{index:07}") for index in range(int(ref_count))]
    is_accepted, (status, report) = send_push(url, updates, Pack(), timeout=45)
    print(f"push {round}:", "accepted" if is_accepted else f"status {status}, {report[:100]}")
except OSError as error:
    print(f"push {round}: {error!r}")
END
  sleep 6
  dead_nodes=$(for name in "${NODES[@]}"; do is_running $name || echo "$name ($(tail -1 $WORK/$name.log | cut -c1-130))"; done)
  [ -z "$dead_nodes" ] || report_wrong "after push $round of $ref_count refs, these voters have died:" $dead_nodes
done
