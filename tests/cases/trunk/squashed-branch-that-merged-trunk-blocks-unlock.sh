#!/bin/bash
# Promise: An unlocking submit is refused only for an unsubmitted edit; a squashed branch does not count.
# Trigger: ada's branch is squashed into main. She later merges main into that local branch, so its files equal main's.
# Expected: her next `weir submit --unlock` of the file lands, as `weir unlock` would succeed.
# Failure: it is refused, naming "a commit that is not being pushed" on the stale branch.
# CONTROL=1: main is not merged into the stale branch.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob cy
use_identity ada
run_step git switch -c repaint
run_step weir lock art/hero.psd
run_step commit_file art/hero.psd v1
run_step git switch main
run_step git merge --squash repaint
run_step git commit -m squash
run_step weir submit --unlock
if ! is_control; then
  run_step git switch repaint
  run_step git merge -m merge main
  run_step git switch main
fi
run_step git diff --exit-code origin/main repaint
run_step weir lock art/hero.psd
run_step commit_file art/hero.psd v2
output=$(weir submit --unlock 2>&1) || report_wrong "$output"
