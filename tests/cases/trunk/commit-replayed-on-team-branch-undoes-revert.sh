#!/bin/bash
# Promise: docs/users/submit.md (a commit lands a second time only if it is amended, or with `reapply`).
# Trigger: ada's commit is replayed on the branch team, which lands on main. The copy is reverted there. She runs `git pull origin main`, commits and submits to main.
# Expected: a refusal, as if she had first submitted to main.
# Failure: the commit lands beside its copy, and undoes the revert. Only the records of the target branch are consulted.
# CONTROL=1: she first submits to main.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
submit_head() { git push -q origin "HEAD:refs/submit/$1" >/dev/null 2>&1; } # BRANCH
is_control && branch=main || branch=team
start_team_cluster 1 0
seed_repository
clone_with_git ada bob
use_identity bob
commit_file other 1
git push -q origin "HEAD:$branch" || fail_setup "no push"
use_identity ada
commit_file src/a.c broken
submit_head "$branch" || fail_setup "no replay"
use_identity bob
{ git pull -q origin "$branch" && submit_head main && git revert --no-edit HEAD && submit_head main; } >/dev/null || fail_setup "no revert"
use_identity ada
git pull -q --no-edit origin main || fail_setup "no pull"
commit_file next 1
submit_head main
[ "$(read_remote_file main src/a.c)" = v0 ] || report_wrong "the submit has undone the revert on main"
