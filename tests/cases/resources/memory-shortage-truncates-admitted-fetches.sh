#!/usr/bin/env bash
# Promise: limits.md: "Bulk responses: a few MiB each. By default there is one slot for each 16 MiB of the memory limit".
# Trigger: 80 clients clone 40 MB at once, from a node with default settings and a memory limit (RLIMIT_DATA) of 1 GiB.
#   The limit also counts thread stacks, so the result depends on the core count; it was seen with 32 cores.
# Expected: each clone is complete, delayed, or refused with a retry hint.
# Failure: the node admits more than its memory holds. std::bad_alloc closes the connection in the middle of admitted packs, with no
#   message and no hint.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 1024
start_cluster 1 0
push_art_files
((CONTROL)) && client_count=8 || client_count=80
outcomes=$(python3 $HELPERS/overload.py $REMOTE $(git rev-parse HEAD) $client_count 0 25) || fail_setup "the load failed"
echo "$outcomes"
[[ $outcomes != *fetch_truncated* ]] || report_wrong "admitted packs were truncated: $outcomes; $(grep -c bad_alloc $WORK/voter1.log) times std::bad_alloc"
