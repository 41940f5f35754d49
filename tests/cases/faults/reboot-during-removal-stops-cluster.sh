#!/usr/bin/env bash
# Promise: three voters tolerate the failure of one, and a removal waits only while that voter is down.
# Trigger: one of three voters is leaving. Another reboots, and is killed once more just after it has asked for a new etcd member.
#   (A short pause of the leaving leader only keeps the removal in progress.)
# Expected: the cluster serves refs once that voter runs again.
# Failure: all voters run, and refuse reads for good: "only 0 of 1 required voters confirmed the log".
# CONTROL=1: the voter restarts without a reboot.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file first 100
{ git push -q $REMOTE main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
leaving=$(get_leader)
for name in voter1 voter2 voter3; do [ $name = $leaving ] || followers+=("$name"); done
rebooted=${followers[1]}
export WEIR_URL=${URL[${followers[0]}]}
is_leaving() { weir admin member list | grep leaving; }
kill -STOP ${PID[$leaving]}
start_process removal weir admin member remove $leaving
wait_until 20 is_leaving || fail_setup "the removal did not start"
kill_process $rebooted
kill -CONT ${PID[$leaving]}
git push -q $WEIR_URL/game.git main:refs/tags/later || fail_setup "two voters accept no push"
if ! is_control; then
  rm -rf $WORK/cluster/$rebooted/runtime
  : >$WORK/$rebooted.log
  start_node $rebooted
  until grep -q 'joining etcd as a new member' $WORK/$rebooted.log; do ((SECONDS < 40)) || fail_setup "no new etcd member"; done
  kill_process $rebooted
  sleep 2
fi
start_node $rebooted
wait_until 15 timeout 5 git ls-remote $WEIR_URL/game.git ||
  report_wrong "all voters run, and refs cannot be read: $(tail -1 $WORK/$rebooted.log)"
