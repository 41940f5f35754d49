#!/usr/bin/env bash
# Promise: "a damaged or lost object shows as DAMAGED and is rebuilt from intact copies".
# Trigger: the store loses the object of a segment that all voters still cache, after the scrub has read it. Further pushes make the voters
#   try to evict that segment. Needs minio on PATH.
# Expected: once every voter has found the object absent, it is uploaded again, or the status reports it.
# Failure: each voter logs "is not evicted: the object store has no object" every second. The status stays clean, and nothing is uploaded
#   until the next scrub of that object, which is 7 days later by default. A voter with a new disk does not copy the segment meanwhile.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_minio 80MiB
start_cluster 3 0
push_segment old && wait_until 30 has_stored_segments 1 || fail_setup "no upload"
sleep 4
((CONTROL)) || rm -r "$(dirname "$(dirname "$(list_minio_parts)")")"
for index in 1 2 3 4 5 6; do push_segment new$index || fail_setup "a push failed"; done
wait_until 30 has_stored_segments 7 || fail_setup "no upload"
is_rebuilt_or_reported() { (($(list_minio_parts | wc -l) >= 7)) || weir admin status | grep -E 'DAMAGED|UNREADABLE|^voter.: '; }
wait_until 30 is_rebuilt_or_reported ||
  report_wrong "the voters have found the object absent $(cat $WORK/voter?.log | grep -c 'is not evicted') times, and the status says: $(weir admin status | grep 'Object store')"
