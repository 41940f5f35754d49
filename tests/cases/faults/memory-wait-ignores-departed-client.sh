#!/usr/bin/env bash
# Promise: a queued request ends within a second after its client leaves.
# Trigger: two slow uploads hold admission.request_memory. A third push waits for memory, and its client is killed.
# Expected: the request ends within a second or two.
# Failure: it keeps its thread and connection for as long as the memory is taken, up to 2 minutes.
# CONTROL=1: admission.request_memory has its default, so the third push does not wait.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
is_control && start_tls_cluster 1 0 || start_tls_cluster 1 0 "admission.request_memory = '2MiB'"
ADMITTED='weir_admitted_requests{class="push"}'
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
for identity in ada bob; do start_slow_push voter1 $(create_token $identity) slow-$identity; done
wait_until 20 has_metric voter1 "$ADMITTED" 2 || fail_setup "the slow uploads were not admitted"
sleep 2
start_slow_push voter1 $(create_token carol) slow-carol
wait_until 20 has_metric voter1 weir_http_active_requests 4 || fail_setup "the third push did not arrive" # With the one for /metrics.
kill_process slow-carol
wait_until 10 has_metric voter1 weir_http_active_requests 3 && exit 0
[ -n "$(run_on_node voter1 ss -Htn state close-wait)" ] || fail_setup "the node has not received the end of the connection"
report_wrong "a request that waits for memory still runs 10 s after its client closed the connection"
