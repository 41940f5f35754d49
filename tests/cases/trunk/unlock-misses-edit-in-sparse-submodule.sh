#!/bin/bash
# Promise: `weir unlock` releases nothing if any worktree has an unsubmitted edit.
# Trigger: a submodule has a sparse checkout, an uncommitted edit and a linked worktree. `weir unlock` runs in the latter.
# Expected: exit code 3.
# Failure: the lock is released. Git has moved core.worktree to config.worktree, which the check does not read.
# CONTROL=1: no sparse checkout.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob cy
use_identity ada
run_step git submodule add "$REMOTE" sub
cd sub || exit 2
run_step weir adopt
run_step git worktree add -b second "$WORK/second" origin/main
is_control || run_step git sparse-checkout set art
run_step weir lock art/hero.psd
echo edited >art/hero.psd
cd "$WORK/second" || exit 2
if weir unlock art/hero.psd; then report_wrong "the lock was released, although the submodule's working tree has an edit"; fi
