#!/usr/bin/env bash
# Promise: every overload refusal has status 429 or 503, Retry-After and Weir-Error; only a Git fetch is excepted.
# Trigger: overload alone. A push has waited 2 s in a full push queue, and gives way to another identity.
# Expected: status 429 or 503 with Retry-After, or the push succeeds.
# Failure: status 200 without these headers. Git prints "[remote rejected] (unpacker error)", as for an invalid pack.
# CONTROL=1: no other identity displaces the push.
# shellcheck disable=SC2154 # declare assigns the tokens.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0 'admission.push = {max_running = 2, max_admitted = 2, max_queued = 2}'
QUEUED='weir_queued_requests{class="push"}' ADMITTED='weir_admitted_requests{class="push"}'
for identity in agents ada bob carol; do declare "${identity}_token=$(create_token $identity)"; done
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
start_slow_push voter1 $ada_token slow-ada
start_slow_push voter1 $bob_token slow-bob
wait_until 20 has_metric voter1 "$ADMITTED" 2 || fail_setup "the slots are not taken"
WEIR_TOKEN=$agents_token start_process queued git push $REMOTE $(create_commit main queued):refs/heads/queued
wait_until 20 has_metric voter1 "$QUEUED" 1 || fail_setup "no push is queued"
GIT_TRACE_CURL=$WORK/trace WEIR_TOKEN=$agents_token timeout 60 git push $REMOTE $(create_commit main topic):refs/heads/topic >$WORK/push.out 2>&1 &
push_pid=$!
wait_until 20 has_metric voter1 "$QUEUED" 2 || fail_setup "the second push is not queued"
sleep 2
is_control || WEIR_TOKEN=$carol_token start_process carol git push $REMOTE $(create_commit main carol):refs/heads/carol
sleep 2
kill_process slow-ada slow-bob
wait $push_pid && exit 0
cat $WORK/push.out
grep -qi 'Recv header: Retry-After' $WORK/trace ||
  report_wrong "the push was refused as overloaded with '$(grep -o 'HTTP/1.1 [0-9]\+' $WORK/trace | tail -1)' and no Retry-After"
