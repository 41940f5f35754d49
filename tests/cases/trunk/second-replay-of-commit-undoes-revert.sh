#!/bin/bash
# Trigger: one commit is replayed on both team and main. Its copy on main is reverted, and then team is submitted to main.
# Expected: the revert stays.
# Failure: the copy from team lands, and undoes the revert.
# CONTROL=1: the original commit is submitted again, in place of team.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_git ada bob
use_identity bob
commit_file other 1
git push -q origin HEAD:team && git reset -q --hard origin/main && commit_file another 1 && git push -q || fail_setup "no push"
use_identity ada
commit_file src/a.c broken
for branch in team main; do git push -q origin "HEAD:refs/submit/$branch" || fail_setup "no replay"; done
use_identity bob
{ git pull -q && git revert --no-edit HEAD && git push -q; } >/dev/null || fail_setup "no revert"
use_identity ada
git fetch -q
git push -q origin "$(is_control && echo HEAD || echo origin/team):refs/submit/main"
[ "$(read_remote_file main src/a.c)" = v0 ] || report_wrong "the submit has undone the revert on main"
