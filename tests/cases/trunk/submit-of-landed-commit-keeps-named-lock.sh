#!/bin/bash
# Promise: `-o unlock=PATH` releases the lock on PATH, "edited or not", if every ref update succeeds.
# Trigger: ada submits with `-o unlock=art/hero.psd` a commit that has landed before.
# Expected: the push succeeds and the lock is released, or the push is refused.
# Failure: the push succeeds with no warning, and the lock stays.
# CONTROL=1: the commit has not landed before.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada
use_identity ada
weir lock art/hero.psd || fail_setup "no lock"
commit_file art/hero.psd v1
is_control || weir submit || fail_setup "no first submit"
output=$(git push -o unlock=art/hero.psd origin HEAD:refs/submit/main 2>&1) || exit 0
! weir locks --mine | grep -q art/hero.psd || grep -qi lock <<<"$output" || report_wrong "the submit succeeded, and art/hero.psd is still locked"
