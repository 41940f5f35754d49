#!/bin/bash
# Promise: a token expires on time. docs/guarantees.md excepts only a majority of wrong clocks.
# Trigger: one of three voters is down, and the other two restart. The wall clock of one of them is 10 minutes behind. Needs libfaketime.
# Expected: a token that has expired is still refused, or the nodes answer 503.
# Failure: both voters, also the one with the right clock, accept it. Of two clocks they take the earlier.
# CONTROL=1: both clocks are right.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 3 0
seed_repository
library=$(find_faketime_library)
[ -n "$library" ] || fail_setup "no libfaketime"
REFS_PATH='/game.git/info/refs?service=git-upload-pack'
has_status() { [ "$(get_http_status "$2" "$REFS_PATH" "$WORK/$3.token")" = "$1" ]; } # STATUS NODE IDENTITY
run_admin token create guest --read game --lifetime 2s >"$WORK/guest.token" || fail_setup "no token"
wait_until 20 has_status 401 voter1 guest || fail_setup "the token does not expire"
kill_dev_node voter3
kill_dev_node voter2
kill_dev_node voter1
start_dev_node voter1
start_dev_node voter2 LD_PRELOAD="$library" FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME="$(is_control && echo +0 || echo -10m)"
wait_until 60 has_status 200 voter1 ada || exit 0
sleep 12
! has_status 200 voter1 guest || report_wrong "voter1, whose clock is right, lists the refs for a token that it had refused as expired"
