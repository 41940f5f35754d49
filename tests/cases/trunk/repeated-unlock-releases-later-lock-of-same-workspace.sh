#!/bin/bash
# Promise: a delayed lock request cannot take effect after a later one of the workspace was answered, and no write is applied twice.
# Trigger: the response to `weir unlock --all` is lost. Before the repetition, `weir lock src/a.c` succeeds in the same workspace, and the file is edited.
# Expected: the unlock releases art/hero.psd only.
# Failure: the repetition is superseded, takes a greater number, and releases the new lock too, despite its unsubmitted edit.
# CONTROL=1: the response is delivered after the new lock.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir bob ada
use_identity ada
weir lock art/hero.psd || fail_setup "no lock"
condition="test ! -e $WORK/granted && ! weir locks | grep -q hero && timeout 20 weir lock src/a.c && echo edit >src/a.c && touch $WORK/granted"
! is_control || condition="$condition && false"
setsid python3 "$HELPERS/cut_response_relay.py" $((PORT + 90)) "$PORT" "$WORK/relay-ready" "$condition" &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
output=$(https_proxy=http://127.0.0.1:$((PORT + 90)) no_proxy='' NO_PROXY='' weir unlock --all 2>&1)
[ -e "$WORK/granted" ] || fail_setup "the second command was not granted its lock: $output"
use_identity bob
! weir lock src/a.c 2>/dev/null || report_wrong "'$(xargs <<<"$output")' released ada's later lock on her edited src/a.c, and bob has locked it"
