#!/bin/bash
# Promise: An acknowledged submit is on the branch, with the tree of `git cherry-pick`.
# Trigger: a fix is replayed on release. bob records release as merged into main with `git merge -s ours`.
#          The fix is then submitted to main for the first time, with --reapply.
# Expected: main has the fix, or the submit is refused.
# Failure: exit code 0 and "is on main", but main never has the fix. The local main moves to release's commit.
# CONTROL=1: no merge.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob cy
use_identity bob
run_step git switch -c release
run_step commit_file version 1
run_step git push origin release
use_identity ada
run_step commit_file src/a.c fix
run_step git push origin HEAD:refs/submit/release
use_identity bob
run_step git switch main
run_step git fetch
is_control || run_step git merge -s ours -m merge origin/release
run_step commit_file other 1
run_step git push origin main
use_identity ada
output=$(weir submit --reapply main 2>&1) || exit 0
run_step git fetch
[ "$(git show origin/main:src/a.c)" = fix ] || report_wrong "main lacks the fix after: $output"
[ "$(cat src/a.c)" = fix ] && [ "$(git rev-parse HEAD)" = "$(git rev-parse origin/main)" ] || report_wrong "the local main is not at the landed commit: $output"
