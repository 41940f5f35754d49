#!/usr/bin/env bash
# Promise: `member remove` succeeds only if the voter is removed.
# Trigger: a removal waits for a paused voter. The operator repeats the command, and `member add` cancels the removal.
# Expected: the repeated command fails, and says that the voter has been added again.
# Failure: it exits with 0, although the voter is active.
# CONTROL=1: the paused voter resumes in place of the cancellation, and the command succeeds.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
leaving=$(get_leader) followers=()
for name in voter1 voter2 voter3; do [ $name = "$leaving" ] || followers+=("$name"); done
paused=${followers[1]}
export WEIR_URL=${URL[${followers[0]}]}
is_leaving() { weir admin member list | grep leaving; }
kill -STOP "${PID[$paused]}"
start_process removal weir admin member remove "$leaving"
sleep 1
kill -STOP "${PID[$leaving]}"
kill -CONT "${PID[$paused]}"
wait_until 20 is_leaving || fail_setup "the removal did not start"
kill -STOP -- "-${PID[$paused]}"
kill -CONT "${PID[$leaving]}"
sleep 3
is_leaving >/dev/null || fail_setup "the removal does not wait"
kill_process removal
timeout 90 weir admin member remove "$leaving" >"$WORK/repetition" 2>&1 &
repetition_pid=$!
sleep 5 # The repetition changes nothing that could be polled.
if is_control; then
  kill -CONT -- "-${PID[$paused]}"
  wait $repetition_pid || report_wrong "the repetition failed: $(cat "$WORK/repetition")"
  exit 0
fi
timeout 30 weir admin member add "${URL[$leaving]}" >/dev/null || fail_setup "member add failed"
! wait $repetition_pid || report_wrong "the repetition exits with 0, although $leaving stays"
grep -q 'added again' "$WORK/repetition" || fail_setup "the repetition began late: $(cat "$WORK/repetition")"
