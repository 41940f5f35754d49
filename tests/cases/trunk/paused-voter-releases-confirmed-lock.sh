#!/bin/bash
# Promise: nobody else gets or edits a file between a grant and its release; a delayed request cannot take effect after a later one was answered.
# Trigger: the voter that serves `weir lock` is paused once its grant is in the log. The command succeeds through another voter, ada submits an edit
# and keeps her locks, and then the voter resumes.
# Expected: ada holds the locks until she releases them.
# Failure: the resumed voter repeats its check for the latest edit with the old HEAD, sees ada's own submit, and releases all her locks. bob locks and edits the file.
# CONTROL=1: no voter is paused.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 3 0
seed_repository
FILE_COUNT=${FILE_COUNT:-8000} PAUSE_SECONDS=${PAUSE_SECONDS:-0}
cd "$WORK/seed" || exit 2
mkdir level
for ((index = 0; index < FILE_COUNT; index++)); do echo v0 >level/actor-$index.uasset; done
git add .
git commit -qm level
git push -q "$REMOTE" main || fail_setup "no push"
clone_with_weir ada bob
for attempt in 1 2 3 4 5; do
  use_identity ada
  paused_pid=
  if is_control; then
    weir lock 'level/*'
  else paused_pid=$(python3 "$HELPERS/pause_on_proposal.py" "$WORK/cluster/cluster.json" $((FILE_COUNT * 40)) weir lock 'level/*'); fi || fail_setup "no lock"
  commit_file level/actor-0.uasset "ada $attempt"
  weir submit || fail_setup "no submit"
  weir locks --mine level/actor-0.uasset | grep -q ada || fail_setup "ada has no lock before the voter resumes"
  [ -z "$paused_pid" ] || {
    sleep "$PAUSE_SECONDS"
    kill -CONT "$paused_pid"
  }
  sleep 4
  use_identity bob
  weir sync -q || fail_setup "no sync"
  if weir lock level/actor-0.uasset 2>/dev/null; then
    commit_file level/actor-0.uasset bob
    weir submit
    report_wrong "ada never unlocked, but bob was granted level/actor-0.uasset, and main has '$(read_remote_file main level/actor-0.uasset)' (attempt $attempt)"
  fi
  use_identity ada
  weir unlock --all || fail_setup "no unlock"
done
