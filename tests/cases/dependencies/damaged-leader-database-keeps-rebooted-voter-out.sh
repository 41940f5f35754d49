#!/bin/bash
# Promise: a rebooted node catches up with no operator; only a damaged member is replaced.
# Trigger: while voter3 reboots, one bit flips in the leader's etcd database, in a log entry that voter3 lacks. The cluster
#   has had over 5,000 log entries, so a new member gets a copy of that database as its Raft snapshot.
# Expected: voter3 rejoins, from the third voter's intact copy or from a state snapshot.
# Failure: voter3 takes the damage for its own, is replaced, and gets the same copy again, in an endless loop. The leader,
#   which never reads the entry again, stays "ready".
# CONTROL=1 flips no bit.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
start_cluster 3 0
commit_random_file first 1000
git push -q $REMOTE main || fail_setup "the first push failed"
timeout 450 python3 $HELPERS/append_entries.py ${URL[voter1]} 5100 || fail_setup "cannot append the entries"
sleep 2
stop_node voter3
rm -r $WORK/voter3.run
wait_until 20 is_ready voter1
git push -q $REMOTE main:refs/heads/pushed-during-reboot || fail_setup "the push during the reboot failed"
sleep 2
leader=$(get_leader) || fail_setup "no leader"
is_control || python3 $HELPERS/etcd_database.py flip-text-bit $WORK/$leader/etcd/member/snap/db pushed-during-reboot || fail_setup "no entry to damage"
start_node voter3
wait_until 60 is_ready voter3 && exit 0
weir admin status | head -8
report_wrong "voter3 is not ready after 60 s and $(grep -c 'as a new member' $WORK/voter3.log) replacements"
