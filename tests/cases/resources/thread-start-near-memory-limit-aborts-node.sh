#!/usr/bin/env bash
# Promise: a node that is short of memory refuses work and reports it.
# Trigger: a voter on a machine with many cores (seen with 32) is 40 MiB below its memory limit (RLIMIT_DATA), when a push of 180,000
#   small files reaches another voter.
# Expected: the voter is slow or not ready until memory is free, and keeps running.
# Failure: it dies of SIGABRT. oneTBB starts its workers on demand, from other workers, and each needs 4 MiB of the limit for its stack;
#   "pthread_create has failed" is thrown on a thread that has no handler.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
start_cluster 3 0
((CONTROL)) || set_free_memory voter3 40
python3 $HELPERS/many_files.py $REMOTE first || fail_setup "the push failed"
sleep 5
is_running voter3 || report_wrong "voter3 has died: $(grep -m1 -E 'what\(\)|pthread_create' $WORK/voter3.log)"
