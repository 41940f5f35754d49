#!/bin/bash
# Promise: `weir unlock` exits with 3 if a local branch "has a version that is not on the server", judged by the last fetch.
# Trigger: ada submits an edit and keeps the lock. An administrator rewinds main to remove bob's earlier commit, which drops her edit too. She fetches.
# Expected: `weir unlock` exits with 3, since only her local main has the edit.
# Failure: it releases the lock. bob can lock and change the file, after which her edit cannot be merged.
# CONTROL=1: the edit is never submitted.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob
use_identity ada
weir lock art/hero.psd || fail_setup "no lock"
commit_file art/hero.psd v1
use_identity bob
commit_file secret.key hunter2
weir submit || fail_setup "no submit by bob"
change_id=$(run_admin ref log game main -n 1 | awk 'END { print $1 }')
use_identity ada
is_control || weir submit || fail_setup "no submit by ada"
run_admin ref restore game main --change "$change_id" || fail_setup "no restore"
weir fetch -q || fail_setup "no fetch"
[ "$(git show main:art/hero.psd) $(read_remote_file main art/hero.psd)" = "v1 v0" ] || fail_setup "the edit is not only local"
! weir unlock art/hero.psd || report_wrong "the lock was released, although no ref of the server has the edit on the local branch main"
