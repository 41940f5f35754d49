#!/bin/bash
# Promise: a commit lands once; a submit returns nothing that was reverted.
# Trigger: ada's commit is replayed and reverted. She runs `git pull`, which merges, and commits. main moves again before her submit, as a busy branch does.
#   The refusal says only "Rebase first". She runs `git pull --rebase`, and submits.
# Expected: the refusal names the landed commit that she must drop, as it does if main has not moved.
# Failure: the rebase copies the reverted commit, and the submit lands it with no warning.
# CONTROL=1: main does not move again.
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
commit_file src/a.c broken
submit_head >/dev/null || fail_setup "no replay"
use_identity bob
{ git pull -q && git revert --no-edit HEAD && submit_head; } >/dev/null || fail_setup "no revert"
use_identity ada
git pull -q --no-edit || fail_setup "no pull"
commit_file next 1
if ! is_control; then
  use_identity bob
  commit_file other 2
  submit_head >/dev/null || fail_setup "main has not moved"
  use_identity ada
fi
if ! output=$(submit_head); then
  ! grep -q 'a second time' <<<"$output" || exit 0
  git pull -q --rebase || fail_setup "no rebase"
  submit_head >/dev/null
fi
[ "$(read_remote_file main src/a.c)" = v0 ] || report_wrong "the revert is undone after: $(grep rejected <<<"$output")"
