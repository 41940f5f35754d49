#!/usr/bin/env bash
# Promise: weir reports each ref's exact outcome, also if its node fails.
# Trigger: as in displaced-repeated-push-is-rejected-but-lands.sh, with weir push through the edge. After the repeated copy has
#   given way in the queue, weir pushes again with a new nonce. The paused voter resumes before that attempt is admitted.
# Expected: weir exits with 0, or the branch is not created.
# Failure: the first copy, which was never finalized, creates the branch. weir reports it as rejected, and exits with 3.
# CONTROL=1: no other identity displaces the copy.
# shellcheck disable=SC2154 # declare assigns the tokens.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 1 'admission.push = {max_running = 2, max_admitted = 2, max_queued = 2}'
QUEUED='weir_queued_requests{class="push"}' ADMITTED='weir_admitted_requests{class="push"}' EDGE=${URL[edge1]}/game.git
for identity in agents ada bob carol; do declare "${identity}_token=$(create_token $identity)"; done
commit_random_file first 100
git push -q $EDGE main || fail_setup "the first push failed"
# The voters are behind a proxy that refuses connections, so weir reaches only the edge.
run_weir() { GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=http.proxy GIT_CONFIG_VALUE_0=http://127.0.0.1:9 no_proxy=${HOST[edge1]} WEIR_TOKEN=$agents_token timeout 90 weir "$@"; }
run_weir clone $EDGE $WORK/agent >/dev/null 2>&1 || fail_setup "no workspace"
others=()
for name in voter1 voter2 voter3; do has_metric $name 'weir_pushes_total' 1 && first_voter=$name || others+=($name); done
for name in "${others[@]}"; do
  start_slow_push $name $ada_token slow-ada-$name
  start_slow_push $name $bob_token slow-bob-$name
  wait_until 20 has_metric $name "$ADMITTED" 2 || fail_setup "the slots of $name are not taken"
  WEIR_TOKEN=$agents_token start_process queued-$name git push ${URL[$name]}/game.git $(create_commit main $name):refs/heads/queued-$name
  wait_until 20 has_metric $name "$QUEUED" 1 || fail_setup "no push is queued on $name"
done

# The segment of this push does not pass, and the small calls of a read barrier do.
run_on_node $first_voter nft "table ip faults { chain output { type filter hook output priority 0; tcp dport 7443 meta length > 1200 drop; }; }"
commit=$(
  cd $WORK/agent || exit 2
  create_commit main "$(head -c 8000 /dev/urandom | base64)"
)
run_weir -C $WORK/agent push $commit:refs/heads/topic >$WORK/push.out 2>&1 &
push_pid=$!
wait_until 10 has_metric $first_voter "$ADMITTED" 1 || fail_setup "$first_voter did not get the push"
kill -STOP -- -${PID[$first_voter]}
restore_network $first_voter

find_second_voter() { for second_voter in "${others[@]}"; do has_metric $second_voter "$QUEUED" 2 && return; done; }
wait_until 20 find_second_voter || fail_setup "the edge did not repeat the push: $(cat $WORK/push.out)"
sleep 2
is_control || WEIR_TOKEN=$carol_token start_process carol git push ${URL[$second_voter]}/game.git $(create_commit main carol):refs/heads/carol
sleep 3
kill -CONT -- -${PID[$first_voter]}
wait_until 10 has_ref_value $second_voter refs/heads/topic $commit
for name in "${others[@]}"; do kill_process slow-ada-$name slow-bob-$name; done
wait $push_pid
status=$?
cat $WORK/push.out
sleep 3
((status != 3)) || ! has_ref_value $second_voter refs/heads/topic $commit || report_wrong "weir push exited with 3, and its own push created topic"
