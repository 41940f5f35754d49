#!/bin/bash
# Promise: a lock lasts until its release; a lock belongs to one workspace.
# Trigger: an unforced `weir unlock` loses its response. Another workspace of the same identity takes the free lock before the client repeats the request.
# Expected: one command releases one lock. The second workspace keeps its lock.
# Actual: the repetition releases the new lock too, with no message, and bob is granted it.
# CONTROL=1: the response is delivered after the second workspace has taken the lock.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
cp "$WORK/ada.token" "$WORK/second.token"
clone_with_weir ada second bob
use_identity ada
weir lock art/hero.psd || fail_setup "no lock"
use_identity second
condition="test ! -e $WORK/granted && weir lock art/hero.psd 2>/dev/null && touch $WORK/granted"
! is_control || condition="$condition && false"
setsid python3 "$HELPERS/cut_response_relay.py" $((PORT + 90)) "$PORT" "$WORK/relay-ready" "$condition" &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
use_identity ada
git config http.proxy http://127.0.0.1:$((PORT + 90))
weir unlock art/hero.psd
[ -e "$WORK/granted" ] || fail_setup "the second workspace was not granted the lock"
use_identity bob
! weir lock art/hero.psd || report_wrong "bob was granted art/hero.psd, which ada's second workspace has locked and never unlocked"
