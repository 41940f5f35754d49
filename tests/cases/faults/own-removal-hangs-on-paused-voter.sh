#!/bin/bash
# Promise: no `weir` command fails while a majority works, and removing members is online.
# Trigger: voter1 of five, which is not the leader, is paused. `member remove voter5` is sent to voter5, which forwards it to the first other voter.
# Expected: voter5 notices that voter1 is silent and tries the next voter. The command ends within seconds.
# Failure: voter5 waits for voter1, with a timeout of 7 days. The script gives up after 60 s.
# CONTROL=1: the command is sent to voter2. voter1 is still paused.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 5
echo 1 >source/file && commit_all source first
git -C source push -q "$REMOTE" main || fail_setup push
members=$(weir admin member list) || fail_setup "member list"
get_url() { grep "^$1 " <<<"$members" | grep -o 'http://[0-9.:]*' | head -1; } # get_url VOTER_NAME
paused_url=$(get_url voter1)
voter_pid=$(ss -Hltnp "sport = :${paused_url##*:}" | grep -oP 'pid=\K[0-9]+' | head -1)
[[ -n $paused_url && -n $voter_pid && $voter_pid != "$CLUSTER_PID" ]] || fail_setup "no process of voter1: $members"
contact_url=$(get_url voter5)
[ "$CONTROL" = 0 ] || contact_url=$(get_url voter2)
sleep 3
# A paused leader is another bug: see paused-leader-delays-removal.sh.
for attempt in $(seq 10); do
  status_table=$(weir admin status)
  ! grep -qE '^voter[2-5] +voter \(leader\)' <<<"$status_table" || break
  [ "$attempt" != 10 ] || fail_setup "voter1 stays the leader: $status_table"
  etcd_pid=$(pgrep -P "$voter_pid" -x etcd) || fail_setup "no etcd of voter1"
  kill -STOP "$etcd_pid" && sleep 3 && kill -CONT "$etcd_pid" && sleep 3
done
kill -STOP "$voter_pid"
sleep 5
start_time=$SECONDS
output=$(timeout 60 weir admin --url "$contact_url" member remove voter5 2>&1)
status=$? duration=$((SECONDS - start_time))
phase=$(timeout 20 weir admin --url "$(get_url voter2)" member list 2>&1 | grep '^voter5')
kill -CONT "$voter_pid"
[ $status != 124 ] || report_wrong "member remove did not end in $duration s; voter2 lists: $phase; output: $output"
[[ $status = 0 && -z $phase ]] || report_wrong "member remove exited with $status; voter2 lists: $phase; output: $output"
