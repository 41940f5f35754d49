#!/usr/bin/env bash
# Promise: a node recovers from overload, or is not ready.
# Trigger: 32 clients push small commits for 15 s to one of three voters, with default settings and a memory limit (RLIMIT_DATA) of 800 MiB.
#   The load then ends.
# Expected: 30 s later the voter serves a clone of 40 MB and accepts a push.
# Failure: the queues that copy segments start up to 32 threads for each voter, with stacks of 8 MiB that count against the limit, and never
#   end them. With under 100 MB resident, the voter refuses work as "out of memory" until it is restarted, or dies of SIGABRT.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 800
start_cluster 3 0
for index in 1 2 3 4 5 6 7 8 9 10; do commit_random_file file$index 4000000; done
git push -q $REMOTE main || fail_setup "the first push failed"
((CONTROL)) || python3 $HELPERS/small_pushes.py $REMOTE $(git rev-parse HEAD) 15 | cut -d' ' -f2- | sort | uniq -c | xargs
sleep 30
is_running voter1 || report_wrong "voter1 has died: $(tail -1 $WORK/voter1.log | cut -c1-150)"
readiness=$(curl -s ${URL[voter1]}/readyz)
describe_node() { echo "/readyz said '$readiness'; $(grep -E 'VmData|VmRSS|Threads' /proc/${PID[voter1]}/status | xargs)"; }
output=$(git clone -q --single-branch $REMOTE $WORK/clone 2>&1) || report_wrong "30 s after the load a clone fails: $(head -1 <<<"$output"); $(describe_node)"
commit_random_file last 9000000
output=$(git push -q $REMOTE main 2>&1) || report_wrong "30 s after the load a push fails: $(head -1 <<<"$output"); $(describe_node)"
