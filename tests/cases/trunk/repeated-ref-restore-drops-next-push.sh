#!/bin/bash
# Promise: no update is silently lost.
# Trigger: the connection closes once, after `weir admin ref restore` has committed and before its response arrives. bob pushes to main in that moment.
# Expected: the one command undoes one change, and bob's acknowledged push stays on the protected branch.
# Failure: the HTTP client sends the request again, which undoes bob's push. The command exits with 0 and prints the value that the operator expects.
# CONTROL=1: the response is delivered after bob's push.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_git bob
cd "$WORK/seed" || exit 2
commit_file secret.key hunter2
git push -q "$REMOTE" main || fail_setup "no push"
use_identity bob
commit_file src/a.c bob
# bob's push is a fast-forward only after the restore.
condition="test ! -e $WORK/pushed && git push -q 2>/dev/null && touch $WORK/pushed"
! is_control || condition+=" && false"
setsid python3 "$HELPERS/cut_response_relay.py" $((PORT + 90)) "$PORT" "$WORK/relay-ready" "$condition" &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
WEIR_URL=https://127.0.0.1:$((PORT + 90)) run_admin ref restore game main
[ -e "$WORK/pushed" ] || fail_setup "bob's push was not acknowledged"
[ "$(read_remote_file main src/a.c)" = bob ] || report_wrong "bob's acknowledged push is no longer on main"
