#!/bin/bash
# Promise: Anyone can merge or submit the owner's latest work.
# Trigger: ada locks the new file art/Tree.psd, pushes it to her branch, and renames it there to art/tree.psd.
# Expected: bob can merge her branch into main.
# Failure: "'art/Tree.psd' is locked by ada, and you are bob; 'art/tree.psd' differs from it only in case".
# CONTROL=1: the new name is art/oak.psd.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob cy
use_identity ada
run_step git switch -c trees
run_step weir lock --new art/Tree.psd
run_step commit_file art/Tree.psd v1
run_step git push origin trees
run_step git mv art/Tree.psd "art/$(is_control && echo oak || echo tree).psd"
run_step git commit -m rename
run_step git push origin trees
use_identity bob
run_step git fetch
run_step git merge --no-ff -m merge origin/trees
output=$(weir submit 2>&1) || report_wrong "$output"
