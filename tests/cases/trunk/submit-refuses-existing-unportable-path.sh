#!/bin/bash
# Promise: "Paths that are there already can be edited, and carried to other branches than the default one"; rules apply alike to pushes and submits.
# Trigger: main has an imported file aux.c, and a merge of main is submitted to the branch release.
# Expected: it lands, as the same commit does with a push.
# Failure: rule 'portable-paths' refuses it. Where a push rule allows only submits, main cannot be merged into the branch.
# CONTROL=1: the merge is pushed.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
cd "$WORK/seed" || exit 2
git push -q "$REMOTE" main:release || fail_setup "no branch"
commit_file aux.c 1
WEIR_TOKEN=$(cat "$WORK/cluster/admin-token") git push -q -o import "$REMOTE" main || fail_setup "no import"
git switch -qc release HEAD~
commit_file notes.txt 1
git merge -q --no-edit main
output=$(git push "$REMOTE" "HEAD:refs/$(is_control && echo heads || echo submit)/release" 2>&1) || report_wrong "$(grep rejected <<<"$output")"
