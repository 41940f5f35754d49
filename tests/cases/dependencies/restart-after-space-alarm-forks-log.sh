#!/bin/bash
# Known issue (race): N38.
# Promises: B1, B2, B3, C3, C6, C7, C1 (crashes and pauses give no wrong answer). No disk is damaged.
# Trigger: voter3 exceeds its etcd.quota, so etcd's NOSPACE alarm refuses the appends of a push to voter1. etcd takes its
#   periodic Raft snapshot during the alarm. Voter3 dies and voter1's weir-server is paused, so voter2 clears the alarm and
#   no append follows. Voter2 restarts, and then the others.
# Expected: all voters agree on the ref, whether or not the push took effect.
# Failure: at its start, voter2's etcd replays the refused appends with no alarm, and now applies them. Only voter2 has the
#   push. It stays "ready", and acknowledges a next push that the others reject.
# The result depends on the entries that follow the Raft snapshot: 2 of 5 runs showed the fault, so repeat a run that passes.
# CONTROL=1 does not restart voter2.
USES_TMPFS=1
. "$(dirname "$0")/lib.sh"
configure_cluster 3 0
echo "etcd.quota = '4MiB'" >>$WORK/voter3.toml
start_node voter1 voter2 voter3
wait_until 40 is_healthy && weir admin repo create game >/dev/null || fail_setup "no cluster: $(tail -3 $WORK/voter3.log)"
# As the leader, voter3 would trim the log to its own quota.
if [ "$(get_leader)" = voter3 ]; then
  stop_node voter3
  sleep 2
  start_node voter3
  wait_until 40 is_healthy || fail_setup "voter3 did not restart"
fi
commit_random_file first 1000
commits=($(git rev-parse main))
for index in {1..100}; do commits+=($(create_commit ${commits[-1]} "commit $index")); done
git push -q $REMOTE ${commits[-1]}:refs/heads/main ${commits[0]}:refs/heads/topic || fail_setup "the first push failed"
timeout 180 python3 $CASES/append_entries.py ${URL[voter1]} 4780 || fail_setup "cannot append the entries"
long_name=$(printf '%0240d' 0)
for index in {1..6000}; do echo "create refs/tags/$long_name/$long_name/$long_name/$index ${commits[0]}"; done | git update-ref --stdin
timeout 60 git push -q $REMOTE 'refs/tags/*:refs/tags/*' >$WORK/tags.log 2>&1
start_process pusher bash -c 'for commit in "${@:2}"; do git push -q $1 $commit:refs/heads/topic; done' - $REMOTE "${commits[@]:1}"
has_raft_snapshot() { compgen -G "$WORK/voter2/etcd/member/snap/*.snap"; }
has_raft_snapshot >/dev/null && fail_setup "the Raft snapshot came too early"
wait_until 45 has_raft_snapshot || fail_setup "no Raft snapshot"
sleep .06
kill -STOP ${PID[voter1]}
kill_process voter3 pusher
sleep 5
snapshot_name=$(basename $(has_raft_snapshot) .snap)
if (($(python3 $CASES/etcd_database.py get-index $WORK/voter2/etcd/member/snap/db) > 0x${snapshot_name#*-})); then
  ((${ATTEMPT_NUMBER:-1} < 2)) || fail_setup "in 2 attempts, an append succeeded between the Raft snapshot and the pause"
  echo "an append succeeded after the Raft snapshot; starting again"
  clean_up >/dev/null 2>&1
  ATTEMPT_NUMBER=$((${ATTEMPT_NUMBER:-1} + 1)) exec bash $CASES/${0##*/}
fi
is_control || {
  kill_process voter2
  start_node voter2
}
sed -i /etcd.quota/d $WORK/voter3.toml
start_node voter3
sleep 3
kill_process voter1
start_node voter1
wait_until 60 is_healthy || {
  echo "a voter refuses:"
  weir admin status
  exit 0
}
sleep 6
listed_value=$(get_ref voter2 topic)
next_commit=$(create_commit $listed_value "pushed to voter2")
git push -q ${URL[voter2]}/game.git $next_commit:refs/heads/topic
push_status=$?
sleep 6
weir admin status | head -4
for name in voter1 voter2 voter3; do echo "$name: topic is $(get_ref $name topic)"; done
[ $push_status != 0 ] || [ "$(get_ref voter1 topic)" = $next_commit ] || report_wrong "voter2 acknowledged $next_commit, which voter1 lacks"
