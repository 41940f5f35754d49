#!/bin/bash
# Promise: a submit returns no commit that was removed from the branch, and neither does the advice in its refusal.
# Trigger: main has two commits, and a protected release branch is cut at the first. main is rolled back below both.
#   ada submits a commit on top of them, and runs the `git rebase --onto` of the refusal.
# Expected: the advice drops the removed second commit too.
# Failure: the advice names the release's commit, so the rebase copies the removed one, and the next submit lands it.
# CONTROL=1: there is no release branch.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
submit_head() { git push -q origin HEAD:refs/submit/main 2>&1; }
start_team_cluster 1 0
seed_repository
{ run_admin ref unprotect game HEAD && run_admin ref protect game release; } >/dev/null 2>&1 || fail_setup "no protection"
clone_with_git bob
use_identity bob
commit_file feature 1
commit_file src/a.c broken
git push -q origin main || fail_setup "no push"
is_control || git push -q origin main~1:refs/heads/release || fail_setup "no release branch"
clone_with_git ada
use_identity bob
git push -qf origin main~2:main || fail_setup "no rollback"
use_identity ada
commit_file next 1
output=$(submit_head) && report_wrong "the first submit was accepted"
advice=$(grep -o 'git rebase --onto origin/main [0-9a-f]*' <<<"$output" | head -1) || exit 0
[ -n "$advice" ] || exit 0
{ git fetch -q && $advice && submit_head; } >/dev/null 2>&1
[ "$(read_remote_file main src/a.c)" = v0 ] || report_wrong "the removed commit is back after: $(grep rejected <<<"$output")"
