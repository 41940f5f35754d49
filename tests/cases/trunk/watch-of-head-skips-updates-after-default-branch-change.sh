#!/bin/bash
# Promise: a resumed watch skips no update; it exits with 5 instead.
# Trigger: `weir watch HEAD` is stopped, main is updated while it is the default branch, and then next becomes the default branch.
# Expected: the resumed watch prints the update of main, as a running one did, or exits with 5.
# Failure: it skips that update with no error.
# CONTROL=1: the default branch stays.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
cd "$WORK/seed" || exit 2
git push -q "$REMOTE" main:next || fail_setup "no branch"
timeout 3 weir watch --url "$REMOTE" --position-file "$WORK/position" HEAD
[ -s "$WORK/position" ] || fail_setup "no position"
commit_file src/a.c v1
git push -q "$REMOTE" main || fail_setup "no push"
is_control || run_admin repo set-default-branch game next >/dev/null || fail_setup "no new default branch"
output=$(timeout 5 weir watch --url "$REMOTE" --position-file "$WORK/position" --count 1 HEAD)
exit_code=$?
[ $exit_code = 5 ] || grep -q "$(git rev-parse HEAD)" <<<"$output" || report_wrong "the resumed watch skipped the update of the default branch; output: '$output'"
