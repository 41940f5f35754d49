#!/bin/bash
# Promise: A file that only moves to a later version of the trunk is never refused by a lock.
# Trigger: a stale force-push rewinds team to an old commit of main. ada then locks a file that main has changed since.
# Expected: `ref restore` undoes the force-push. Any writer may push the same update.
# Failure: it is refused, with the advice to break ada's lock.
# CONTROL=1: no lock.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob cy
use_identity bob
old_commit=$(git rev-parse HEAD)
run_step commit_file art/hero.psd v1
run_step git push
run_step commit_file team.txt 1
run_step git push origin HEAD:team
run_step git push -f origin "$old_commit:team"
use_identity ada
run_step git pull
is_control || run_step weir lock art/hero.psd
use_identity bob
if ! output=$(run_admin ref restore game team 2>&1); then
  run_step git push origin HEAD:team
  report_wrong "bob could push the same update, but: $output"
fi
