#!/bin/bash
# Promise (L6): a lock is granted only if HEAD includes the version of each edit branch, also after an unlock.
# Trigger: no fault. ada holds the lock and has pushed v1 to topic. She submits v1 to main while she pushes v2 to topic, and then unlocks.
# Expected: bob, at the tip of main, is refused the lock, since topic has v2.
# Failure: in some rounds he gets it, if the submit is checked before v2 arrives and committed after that.
# Control: the two commands run in sequence, in alternating order.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 3 0
seed_repository
clone_with_weir ada bob
for round in $(seq "${ROUND_COUNT:-15}"); do
  path=art/file$round.psd branch=topic$round
  use_identity ada
  run_step git fetch origin
  run_step git checkout -b $branch origin/main
  run_step weir lock --new $path
  commit_file $path v1
  run_step git push "$REMOTE" $branch
  commit_file $path v2
  submit_first_version() { git push -q "$REMOTE" $branch~:refs/submit/main 2>>"$WORK/push.log"; }
  push_second_version() { git push -q "$REMOTE" $branch 2>>"$WORK/push.log"; }
  if ! is_control; then
    { sleep "0.0$((RANDOM % 3))$((RANDOM % 10))"; submit_first_version; } &
    submit_pid=$!
    { sleep 0.01; push_second_version; } && wait $submit_pid
  elif ((round % 2)); then
    submit_first_version && push_second_version
  else
    push_second_version && submit_first_version
  fi || fail_setup "no push: $(cat "$WORK/push.log")"
  run_step git fetch origin
  run_step weir unlock $path
  use_identity bob
  run_step weir sync
  [ "$(cat $path) $(read_remote_file $branch $path)" = "v1 v2" ] || fail_setup "unexpected versions of $path"
  weir lock $path >"$WORK/lock.log" 2>&1 && report_wrong "round $round: bob has locked $path at v1, although $branch has ada's v2"
  grep -q "lacks the latest edit" "$WORK/lock.log" || fail_setup "unexpected refusal: $(cat "$WORK/lock.log")"
done
echo "OK: each lock was refused"
