#!/bin/bash
# Promise: a `lockable` file is read-only until it is locked.
# Trigger: the response to `weir unlock --all` is lost, so the client repeats it. A hedged request has the same result with no fault.
# Expected: the released file is read-only again.
# Actual: "Unlocked 0 files". The lock is released, and the file stays writable, so ada can edit it while bob holds the lock.
# CONTROL=1: the response is delivered.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
cd "$WORK/seed" || fail_setup "no seed"
commit_file .gitattributes '*.psd lockable'
git push -q "$REMOTE" main || fail_setup "no push"
clone_with_weir ada bob
use_identity ada
weir lock art/hero.psd || fail_setup "no lock"
use_identity bob
condition="weir lock art/hero.psd 2>/dev/null"
! is_control || condition="$condition && false"
setsid python3 "$HELPERS/cut_response_relay.py" $((PORT + 90)) "$PORT" "$WORK/relay-ready" "$condition" &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
use_identity ada
git config http.proxy http://127.0.0.1:$((PORT + 90))
output=$(weir unlock --all) || fail_setup "no unlock"
weir locks | grep -q bob || fail_setup "bob was not granted the lock"
[[ $(stat -c %A art/hero.psd) != *w* ]] || report_wrong "after '$output', bob holds art/hero.psd, and ada's copy is still writable"
