#!/usr/bin/env bash
# Known issue: N24.
# Promise: B9, C17, C18, O26.
# Trigger: 100 clients clone 40 MB and 32 push one small commit after another, on one of three voters with default settings and a memory
#   limit (RLIMIT_DATA) of 900 MiB. The limit also counts thread stacks, so the result depends on the core count; it was seen with 32.
# Expected: requests wait, or are refused with 429 or 503 and Retry-After. The node keeps running.
# Failure: the node dies of SIGABRT, since std::bad_alloc leaves a thread that has no handler. Before that, many pushes get status 500
#   "Resource temporarily unavailable" with no hint, because a thread cannot be started.
. "$(dirname "$0")/lib.sh"
((CONTROL)) && NODE_LIMITS=(--data=$((6 << 30))) || NODE_LIMITS=(--data=$((900 << 20)))
start_cluster 3 0
push_art_files
((CONTROL)) && round_count=1 || round_count=5
for round in $(seq $round_count); do
  run_mixed_load 100
  unhinted_count=$(grep -c ' no_hint ' $WORK/pushes)
  is_running voter1 || report_wrong "voter1 has died in round $round ($(tail -1 $WORK/voter1.log | cut -c1-150)); $unhinted_count pushes were refused with no hint"
done
((unhinted_count == 0)) || report_wrong "$unhinted_count pushes were refused with no hint: $(grep -m1 ' no_hint ' $WORK/pushes)"
