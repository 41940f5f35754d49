#!/bin/bash
# Promise: no wrong answer; exit code 3 of `weir unlock` means that nothing was released.
# Trigger: ada unlocks two files. The response is lost, and bob takes one of the free locks before the client repeats the request.
# Expected: exit code 0, or an unknown outcome.
# Actual: "nothing was unlocked" and exit code 3, although both of ada's locks are released. She believes that she still holds src/a.c.
# CONTROL=1: the response is delivered after bob has taken the lock.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada bob
use_identity ada
weir lock art/hero.psd src/a.c || fail_setup "no lock"
use_identity bob
condition="test ! -e $WORK/granted && weir lock art/hero.psd 2>/dev/null && touch $WORK/granted"
! is_control || condition="$condition && false"
setsid python3 "$HELPERS/cut_response_relay.py" $((PORT + 90)) "$PORT" "$WORK/relay-ready" "$condition" &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
use_identity ada
git config http.proxy http://127.0.0.1:$((PORT + 90))
output=$(weir unlock art/hero.psd src/a.c 2>&1)
status=$?
echo "$output"
[ -e "$WORK/granted" ] || fail_setup "bob was not granted the lock"
own_locks=$(weir locks --mine) || fail_setup "no list of locks"
if ((status == 3)) && ! grep -q src/a.c <<<"$own_locks"; then
  report_wrong "ada's locks are released, but the command exited with 3: $output"
fi
