#!/bin/bash
# Promise: a lock lasts until its release; `weir unlock --force` lists the locks of others that it releases.
# Trigger: a maintainer breaks bob's lock. The response is lost, and ada takes the free lock before the client has repeated the request.
# Expected: one command releases one lock, that of bob. ada keeps hers.
# Failure: the repetition releases ada's lock too. The command exits with 0 and names only bob, and ada is not told.
# CONTROL=1: the response is delivered after ada has taken the lock.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
run_admin token create lead --maintain game >"$WORK/lead.token" || fail_setup "no token"
clone_with_weir ada bob lead
use_identity bob
weir lock art/hero.psd || fail_setup "no lock"
use_identity ada
condition="weir lock art/hero.psd 2>/dev/null && touch $WORK/granted"
! is_control || condition="$condition && false"
setsid python3 "$HELPERS/cut_response_relay.py" $((PORT + 90)) "$PORT" "$WORK/relay-ready" "test ! -e $WORK/granted && $condition" &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
use_identity lead
git config http.proxy http://127.0.0.1:$((PORT + 90))
output=$(weir unlock --force art/hero.psd 2>&1)
echo "$output"
[ -e "$WORK/granted" ] || fail_setup "ada was not granted the lock"
use_identity ada
weir locks --mine | grep -q art/hero.psd || grep -q '(ada)' <<<"$output" || report_wrong "ada's new lock is gone, and the command printed: $(xargs <<<"$output")"
