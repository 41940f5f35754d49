#!/bin/bash
# Promise: journal/bugs/submit-acknowledged-without-push.md (a submit reads push.recurseSubmodules=only as on-demand, which pushes the submodules and then the commit).
# Trigger: with that setting, `weir submit` of a commit whose submodule commit is not pushed.
# Expected: both land, or the refusal says to push the submodule first.
# Failure: "src refspec '<id>' must name a ref", exit code 2. Git passes the submit's refspec on to the submodule.
# CONTROL=1: the submodule is pushed first.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
run_admin repo create library >/dev/null || fail_setup "no repository"
WEIR_TOKEN=$(cat "$WORK/cluster/admin-token")
git -C seed push -q "$WEIR_URL/library.git" main || fail_setup "no push"
{ weir -q clone "$REMOTE" workspace && cd workspace && git submodule add -q "$WEIR_URL/library.git" library; } || fail_setup "no submodule"
(cd library && commit_file new 1)
! is_control || git -C library push -q
git add library
git commit -qm "Add the library"
git config push.recurseSubmodules only
output=$(weir submit 2>&1)
! grep -q 'must name a ref' <<<"$output" || report_wrong "$(head -1 <<<"$output")"
