#!/usr/bin/env bash
# Promise: a rebooted voter catches up with no operator, and removing a member is online.
# Trigger: one of three voters is leaving, and a voter whose name sorts after it reboots once.
#   (A short pause of the leaving leader only keeps the removal in progress.)
# Expected: that voter rejoins, the removal completes, and pushes succeed.
# Failure: all three voters run, but the rebooted one stays a learner, the removal never ends, and every push with objects fails.
# CONTROL=1: the voter restarts without a reboot.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
rebooted=voter3
has_other_leader() { [[ $(get_leader) == voter[12] ]]; }
if ! has_other_leader; then
  kill_process $rebooted
  wait_until 30 has_other_leader || fail_setup "no other leader"
  start_node $rebooted
  wait_until 30 is_healthy || fail_setup "$rebooted did not return"
fi
leaving=$(get_leader)
case $leaving in
voter1) export WEIR_URL=${URL[voter2]} ;;
voter2) export WEIR_URL=${URL[voter1]} ;;
*) fail_setup "the leader is '$leaving'" ;;
esac
is_leaving() { weir admin member list | grep leaving; }
kill -STOP "${PID[$leaving]}"
start_process removal weir admin member remove "$leaving"
wait_until 20 is_leaving || fail_setup "the removal did not start"
kill_process $rebooted
kill -CONT "${PID[$leaving]}"
is_control || rm -rf "$WORK/cluster/$rebooted/runtime"
start_node $rebooted
commit_random_file second 100
push_main() { timeout 30 git push -q "$WEIR_URL/game.git" main 2>"$WORK/push.errors"; }
wait_until 90 push_main ||
  report_wrong "all voters have run for 90 s, and pushes fail: $(head -1 "$WORK/push.errors"); the leader logs: $(grep -h 'membership change' "$WORK"/voter?.log | tail -1)"
is_removed() { weir admin member list >"$WORK/members" && ! grep leaving "$WORK/members"; }
wait_until 60 is_removed || report_wrong "the removal of $leaving does not end"
