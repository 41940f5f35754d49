#!/bin/bash
# Promise: a lock path is refused if it differs from a file of the repository only in case or normalization.
# Trigger: bob adds art/Villain.psd to main, and ada, who has not synced since, runs `weir lock --new art/villain.psd`.
# Expected: the lock is refused.
# Failure: it is granted, since only the tree of her HEAD is compared. bob goes on editing the file, and her version can never be submitted.
# CONTROL=1: ada syncs first.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob
use_identity bob
commit_file art/Villain.psd v1
weir submit || fail_setup "no submit"
use_identity ada
! is_control || weir sync -q || fail_setup "no sync"
! weir lock --new art/villain.psd || report_wrong "art/villain.psd was locked, although main has art/Villain.psd"
