#!/usr/bin/env bash
# Promise: three voters tolerate the loss of one, and docs/operators/operations.md: "If another voter fails during
#   a removal, the removal waits. `member add` with the leaving voter's URL cancels it."
# Trigger: one of three voters is leaving, and another dies before the removal is complete. (A short pause of the leaving
#   leader's weir-server only keeps the removal in progress.)
# Expected: the two running voters serve ref reads, and `member add` cancels the removal.
# Failure: both refuse ref reads, and `member add` fails, for as long as the dead voter is down.
# CONTROL=1: no voter dies.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
commit_random_file first 100
git push -q $REMOTE main && wait_until 20 is_healthy || fail_setup "the first push failed"
leaving=$(get_leader)
for name in voter1 voter2 voter3; do [ $name = $leaving ] || followers+=("$name"); done
survivor=${followers[0]}
export WEIR_URL=${URL[$survivor]}
is_leaving() { weir admin member list | grep leaving; }
kill -STOP ${PID[$leaving]}
start_process removal weir admin member remove $leaving
wait_until 20 is_leaving || fail_setup "the removal did not start: $(cat $WORK/removal.log)"
is_control || kill_process ${followers[1]}
kill -CONT ${PID[$leaving]}
sleep 5
timeout 15 git ls-remote $WEIR_URL/game.git || failures+=" ls-remote"
is_control || timeout 20 weir admin member add ${URL[$leaving]}
timeout 12 git push -q $WEIR_URL/game.git main:refs/tags/later || failures+=" push"
[ -z "${failures:-}" ] || report_wrong "two of three voters run, and these fail:$failures"
