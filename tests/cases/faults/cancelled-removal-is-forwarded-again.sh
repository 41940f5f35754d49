#!/usr/bin/env bash
# Promise: `member add` with the leaving voter's URL cancels a removal that waits (docs/operators/operations.md).
# Trigger: `member remove` is sent to the voter that it names. Another voter is paused, so the removal waits.
#   The operator interrupts the command, and cancels the removal with `member add`. The paused voter resumes.
#   (Short pauses before that only keep the removal in progress.)
# Expected: the cluster keeps its three voters.
# Failure: with no command running, the voter is removed after `member add` has listed it as active.
# CONTROL=1: the command is sent to another voter.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
leaving=$(get_leader) followers=()
for name in voter1 voter2 voter3; do [ $name = "$leaving" ] || followers+=("$name"); done
paused=${followers[1]}
export WEIR_URL=${URL[${followers[0]}]}
is_control && contact_url=$WEIR_URL || contact_url=${URL[$leaving]}
is_leaving() { weir admin member list | grep leaving; }
kill -STOP "${PID[$paused]}"
start_process removal weir admin --url "$contact_url" member remove "$leaving"
sleep 1
kill -STOP "${PID[$leaving]}"
kill -CONT "${PID[$paused]}"
wait_until 20 is_leaving || fail_setup "the removal did not start"
kill -STOP -- "-${PID[$paused]}"
kill -CONT "${PID[$leaving]}"
sleep 3
is_leaving >/dev/null || fail_setup "the removal does not wait"
kill_process removal
sleep 2
timeout 30 weir admin member add "${URL[$leaving]}" >"$WORK/members" || fail_setup "member add failed"
[ "$(grep -c ' active ' "$WORK/members")" = 3 ] || fail_setup "member add lists $(cat "$WORK/members")"
sleep "${RESUME_DELAY_SECONDS:-1}"
kill -CONT -- "-${PID[$paused]}"
is_removed() { weir admin member list >"$WORK/members" && ! grep "^$leaving .* active " "$WORK/members"; }
if wait_until 20 is_removed; then
  sleep 3
  report_wrong "$leaving is removed after the cancellation: $(weir admin member list | tr -s ' \n' ' ')"
fi
