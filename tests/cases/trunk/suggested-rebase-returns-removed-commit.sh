#!/bin/bash
# Promise: without `reapply`, a submit returns no removed commit.
# Trigger: ada's commit with a secret is replayed. She runs `git pull`, which merges, and commits. An administrator removes the secret with `ref restore`, and main moves on.
#   Her submit is refused. She runs the `git rebase --onto` of the message verbatim, and submits again.
# Expected: only her new commit lands.
# Failure: the message names the removed first parent only. Its range includes the merged, removed copy, so the secret is on main again.
# CONTROL=1: she pulls with --rebase.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
submit_head() { git push -q origin HEAD:refs/submit/main 2>&1; }
start_team_cluster 1 0
seed_repository
clone_with_git ada bob
use_identity bob
commit_file other 1
submit_head >/dev/null || fail_setup "no first submit"
use_identity ada
commit_file key secret
submit_head >/dev/null || fail_setup "no replay"
is_control && pull_option=--rebase || pull_option=--no-rebase
git pull -q --no-edit "$pull_option" 2>/dev/null || fail_setup "no pull"
commit_file next 1
run_admin ref restore game main >/dev/null || fail_setup "no restoration"
use_identity bob
commit_file another 1
submit_head >/dev/null || fail_setup "main has not moved"
use_identity ada
output=$(submit_head) && report_wrong "the removed commit was accepted"
command=$(grep -o "git rebase [^']*" <<<"$output" | head -1)
[[ $command == *--onto* ]] || exit 0
{ git fetch -q && $command && submit_head; } >/dev/null 2>&1
[ "$(read_remote_file main key)" = absent ] || report_wrong "after '$command' and a submit, the secret is on main again"
