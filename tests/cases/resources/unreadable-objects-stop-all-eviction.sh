#!/usr/bin/env bash
# object-store.md: `cache_size`, and "Only requests that need evicted bytes are affected".
# Trigger: the objects of the 4 oldest cached segments become unreadable (here by one flipped bit each on MinIO's disk; an
#   archive class takes the same path). The store is otherwise healthy, and 12 more segments are pushed. Needs minio on PATH.
# Expected: the voter keeps those 4 segments, and evicts the later ones, whose objects are intact.
# Failure: each pass of the evictor ends at its first batch, so nothing is evicted again, and the disk fills at the rate of the pushes.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_minio 80MiB # Half of it holds 4 segments of 8 MiB.
start_cluster 1 0
for index in 1 2 3 4; do
  push_segment old$index || fail_setup "a push failed"
  wait_until 30 has_stored_segments $index || fail_setup "no upload"
done
((CONTROL)) || for part in $(list_minio_parts); do flip_bit $part $((4 << 20 | 5000)); done
for index in $(seq 12); do push_segment new$index || fail_setup "a push failed"; done
wait_until 60 has_stored_segments 16 || fail_setup "no upload: $(weir admin status | grep 'Object store')"
count_local_segments() { find $WORK/voter1 -name '*.segment' -size +4M | wc -l; }
has_evicted() { (($(count_local_segments) <= 8)); }
wait_until 60 has_evicted ||
  report_wrong "the voter keeps $(count_local_segments) segments of 8 MiB in a cache of 40 MiB, and has evicted" \
    "$(read_metric voter1 weir_object_store_evicted_bytes_total) bytes: $(weir admin status | grep -o 'eviction failed.*' | cut -c1-120)"
