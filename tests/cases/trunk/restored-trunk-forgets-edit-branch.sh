#!/bin/bash
# Promise: A lock is granted only with the latest edit; work under a lock stays protected until it is merged.
# Trigger: bob merges ada's edit branch into main, and an administrator undoes that push with `ref restore`.
# Expected: cy, who has v0, is refused the lock, since the branch has v1 and main has never had it in its history.
# Failure: the lock is granted, and cy's edit lands. The branch then conflicts in a binary file.
# CONTROL=1: no merge and no restoration. The refs have the same values.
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
run_step git push -o unlock origin repaint
if ! is_control; then
  use_identity bob
  run_step git fetch
  run_step git merge --no-ff -m merge origin/repaint
  run_step git push
  run_step run_admin ref restore game main
fi
use_identity cy
run_step git pull
[ "$(cat art/hero.psd)" = v0 ] || fail_setup "main was not restored"
if weir lock art/hero.psd; then
  run_step commit_file art/hero.psd other
  run_step weir submit
  report_wrong "cy locked v0 and landed an edit, although branch repaint has the unmerged v1"
fi
