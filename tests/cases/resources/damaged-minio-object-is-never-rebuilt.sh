#!/usr/bin/env bash
# object-store.md: "Loses or damages an object later: the status shows DAMAGED. Voters rebuild the segment from
#   what is intact in the object and in their caches, and upload it again".
# Trigger: one bit of an object flips on MinIO's disk, while all three voters still have the whole segment. MinIO checks its own
#   checksums, so it ends each response at the damaged block and sends no wrong byte. Needs minio on PATH.
# Expected: the scrub finds the damage, and the segment is uploaded again.
# Failure: each scrub logs "was not scrubbed" at level info. The object is never DAMAGED and never replaced. The status shows
#   UNREADABLE for at most 10 s after a scrub, because the recheck reads only the first byte. With new disks the voters do not
#   copy the segment either, so replacing them one at a time loses the last intact copies.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_minio 1GiB
start_cluster 3 0 "storage.scrub_interval = '5s'"
push_segment a && wait_until 30 has_stored_segments 1 || fail_setup "no upload"
part=$(list_minio_parts)
# The control damages the object too, but MinIO then reports it as absent.
if ((CONTROL)); then rm -r "$(dirname "$(dirname "$part")")"; else flip_bit "$part" $((4 << 20 | 5000)); fi
has_new_object() { list_minio_parts | grep -qvxF "$part"; }
wait_until 60 has_new_object && exit 0
log_count=$(cat $WORK/voter?.log | grep -c 'was not scrubbed')
# An operator replaces each voter's disk in turn, and waits each time until the status is clean.
is_status_clean() {
  weir admin --json status | python3 -c 'import json, sys
sys.exit(any(node["state"] != "ready" or node.get("missing_bytes") for node in json.load(sys.stdin)["nodes"]))' &&
    ! weir admin status | grep -E 'DAMAGED|UNREADABLE|UNAVAILABLE'
}
for name in "${NODES[@]}"; do
  wait_until 40 is_status_clean || report_wrong "the damaged object was not replaced after $log_count scrubs"
  kill_process $name
  rm -r ${WORK:?}/$name $WORK/$name.run
  start_node $name
  wait_until 40 is_ready $name || fail_setup "$name did not rejoin"
done
timeout 20 git clone -q $REMOTE $WORK/clone 2>/dev/null
report_wrong "the damaged object was not replaced after $log_count scrubs, although every voter had an intact copy. After a rolling" \
  "replacement of the disks, $(find $WORK/voter? -name '*.segment' -size +4M | wc -l) copies are left, and git clone" \
  "$([ -f $WORK/clone/a-1 ] && echo works || echo 'does not finish in 20 s')"
