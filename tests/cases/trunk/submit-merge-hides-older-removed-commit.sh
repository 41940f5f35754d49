#!/bin/bash
# Promise: a merge "is refused if it has a removed commit that no branch reaches".
# Trigger: ada's local topic branch has two commits that were removed from main: an older one with a secret, and a newer one that the branch feature still has.
# She merges the topic into main and submits.
# Expected: the submit is refused because of the older commit.
# Failure: only the newest removed commit is examined, so the secret is on main again without reapply.
# CONTROL=1: the newer commit is not removed.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_git ada bob
use_identity bob
commit_file secret.key hunter2
git push -q || fail_setup "no first push"
use_identity ada
git fetch -q
git switch -qc topic origin/main
commit_file mine.c 1
run_admin ref restore game main >/dev/null || fail_setup "no first restore"
use_identity bob
git reset -q --hard HEAD~
commit_file feature.c 1
git push -q origin HEAD:main HEAD:refs/heads/feature || fail_setup "no second push"
use_identity ada
git pull -q --no-edit origin main || fail_setup "no pull"
is_control || run_admin ref restore game main >/dev/null || fail_setup "no second restore"
git switch -q main
git pull -q
git merge -q --no-ff --no-edit topic || fail_setup "no merge"
git push origin HEAD:refs/submit/main || exit 0
[ "$(read_remote_file main secret.key)" = absent ] || report_wrong "secret.key is on main again, without reapply"
