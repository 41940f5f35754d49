#!/bin/bash
# Promise: a damaged disk gives no wrong answer and loses nothing acknowledged.
# Trigger: one bit of etcd/member/snap/db flips on one of three voters, in the index of the last applied Raft entry,
#   while that voter is stopped. A push lands on the others meanwhile, and the voter starts again.
# Expected: the voter detects the damage and is replaced, or refuses reads and pushes.
# Failure: its etcd skips the next Raft entries and numbers the later ones without a gap, so the voter follows a log of
#   its own. It is "ready", lists the old value of the ref for good, and acknowledges a push that the others reject.
# CONTROL=1 flips no bit.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
REF_TIMEOUT_SECONDS=20
start_cluster 3 0
commit_random_file first 1000
base=$(git rev-parse main)
git push -q $REMOTE main main:refs/heads/topic || fail_setup "the first push failed"
wait_for_replication
stop_node voter3
database=$WORK/voter3/etcd/member/snap/db
applied_index=$(python3 $HELPERS/etcd_database.py get-index $database) || fail_setup "cannot read $database"
for bit_number in 3 4 5 6 7; do ((applied_index >> bit_number & 1)) || break; done
is_control || echo "index $applied_index becomes $(python3 $HELPERS/etcd_database.py flip-index-bit $database $bit_number)"
wait_until 20 is_ready voter1
first_commit=$(create_commit $base "pushed to voter1")
git push -q $REMOTE $first_commit:refs/heads/topic || fail_setup "the push to voter1 failed"
for ((index = 0; index < 1 << bit_number; index++)); do
  git push -q $REMOTE $base:refs/heads/other$index || fail_setup "the push of other$index failed"
done
start_node voter3
wait_until 60 is_healthy || {
  echo "voter3 does not become ready"
  exit 0
}
sleep 6
listed_value=$(get_ref voter3 topic)
second_commit=$(create_commit $base "pushed to voter3")
git push -q ${URL[voter3]}/game.git $second_commit:refs/heads/topic 2>$WORK/push.log
push_status=$?
sleep 6
weir admin status
for name in voter1 voter2 voter3; do echo "$name: topic is $(get_ref $name topic)"; done
if [ $push_status = 0 ] && [ "$(get_ref voter1 topic)" != $second_commit ]; then
  report_wrong "voter3 listed $listed_value after $first_commit was acknowledged, and acknowledged $second_commit, which voter1 and voter2 lack"
fi
[ -z "$listed_value" ] || [ $listed_value = $first_commit ] || report_wrong "voter3 listed $listed_value after $first_commit was acknowledged"
