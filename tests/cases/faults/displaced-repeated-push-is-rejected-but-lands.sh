#!/usr/bin/env bash
# Promise: a rejected update never takes effect; an edge's copies of a push have one outcome.
# Trigger: stock Git pushes through an edge. The voter that executes the push is paused, so the edge repeats it on another
#   voter, whose push queue is full. There the copy waits for 2 s and then gives way to another identity.
#   (A short cut of the first voter's link only keeps the first copy in progress until the pause.)
# Expected: Git is told that the push succeeded or that its outcome is unknown, or the ref never changes.
# Failure: Git prints "[remote rejected]", and the branch is created afterwards, when the first voter resumes.
# CONTROL=1: no other identity displaces the copy.
# shellcheck disable=SC2154 # declare assigns the tokens.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 1 'admission.push = {max_running = 2, max_admitted = 2, max_queued = 2}'
QUEUED='weir_queued_requests{class="push"}' ADMITTED='weir_admitted_requests{class="push"}' EDGE=${URL[edge1]}/game.git
for identity in agents ada bob carol; do declare "${identity}_token=$(create_token $identity)"; done
commit_random_file first 100
git push -q $EDGE main || fail_setup "the first push failed"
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
commit=$(create_commit main "$(head -c 8000 /dev/urandom | base64)")
WEIR_TOKEN=$agents_token timeout 60 git push $EDGE $commit:refs/heads/topic >$WORK/push.out 2>&1 &
push_pid=$!
wait_until 10 has_metric $first_voter "$ADMITTED" 1 || fail_setup "$first_voter did not get the push"
kill -STOP -- -${PID[$first_voter]}
restore_network $first_voter

find_second_voter() { for second_voter in "${others[@]}"; do has_metric $second_voter "$QUEUED" 2 && return; done; }
wait_until 20 find_second_voter || fail_setup "the edge did not repeat the push: $(cat $WORK/push.out)"
sleep 2
is_control || WEIR_TOKEN=$carol_token start_process carol git push ${URL[$second_voter]}/game.git $(create_commit main carol):refs/heads/carol
sleep 2
for name in "${others[@]}"; do kill_process slow-ada-$name slow-bob-$name; done
wait $push_pid
cat $WORK/push.out
value_before=$(get_ref $second_voter refs/heads/topic)
kill -CONT -- -${PID[$first_voter]}
sleep 8
value_after=$(get_ref $second_voter refs/heads/topic)
echo "topic after Git's answer: '$value_before'; after $first_voter resumed: '$value_after'"
grep -q 'remote rejected' $WORK/push.out && [ "$value_after" = $commit ] && report_wrong "Git printed 'remote rejected' for topic, and the push took effect"
exit 0
