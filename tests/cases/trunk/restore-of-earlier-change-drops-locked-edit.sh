#!/bin/bash
# Trigger: ada holds a lock and submits an edit. An administrator undoes bob's earlier commit with `ref restore --change`.
# Expected: the edit stays, or the command names the lock.
# Failure: the locked file goes back to its old version with no warning. The lock stays.
# CONTROL=1: the administrator undoes her own submit.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob
use_identity bob
commit_file secret.key hunter2
weir submit || fail_setup "no submit by bob"
read_change_id() { run_admin ref log game main -n 1 | awk 'END { print $1 }'; }
change_id=$(read_change_id)
use_identity ada
weir lock art/hero.psd || fail_setup "no lock"
commit_file art/hero.psd v1
weir submit || fail_setup "no submit by ada"
! is_control || change_id=$(read_change_id)
output=$(run_admin ref restore game main --change "$change_id" 2>&1)
[ "$(read_remote_file main art/hero.psd)" = v1 ] || grep -qi lock <<<"$output" || report_wrong "the locked edit was dropped: $output"
