#!/bin/bash
# Promise: a maintainer can break a lock; `git lfs unlock` releases the lock in the scope of the current branch. Needs Git LFS 3.3.
# Trigger: a maintainer runs `git lfs unlock --force PATH` on a branch with a lock-scope, where ada holds the lock.
# Expected: the lock is released.
# Failure: "no matching locks found", although `git lfs locks` lists it. The search covers only the caller's own locks in other scopes.
# CONTROL=1: the branch has no scope.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
git -C seed push -q "$REMOTE" main:release/1 || fail_setup "no branch"
is_control || run_admin rule set game lock-scope 'release/*' >/dev/null || fail_setup "no rule"
run_admin token create lead --maintain game >"$WORK/lead.token" 2>/dev/null || fail_setup "no token"
clone_with_git ada lead
use_identity ada
{ git checkout -q release/1 && git lfs lock art/hero.psd >/dev/null; } || fail_setup "no lock"
use_identity lead
git checkout -q release/1
output=$(git lfs unlock --force art/hero.psd 2>&1) || report_wrong "$output; but 'git lfs locks' prints: $(git lfs locks)"
