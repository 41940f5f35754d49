#!/bin/bash
# Promise: `weir admin ref restore` undoes the newest change; exit code 6 is "safe to repeat".
# Trigger: the connection closes once, after the restore has committed and before its response arrives.
# Expected: when the command has exited with 0, if need be after a repetition on exit code 6, main has the value from before the bad push.
# Failure: the HTTP client sends the request again, which undoes the first restore. The command prints "Restored" and exits with 0, and the bad push is on main.
# CONTROL=1: the relay closes no connection.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
cd "$WORK/seed" || exit 2
commit_file secret.key hunter2
git push -q "$REMOTE" main || fail_setup "no push"
condition="git ls-remote $REMOTE main | grep -q $(git rev-parse HEAD~)"
! is_control || condition=false
setsid python3 "$HELPERS/cut_response_relay.py" $((PORT + 90)) "$PORT" "$WORK/relay-ready" "$condition" &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
for command_count in 1 2 3; do
  WEIR_URL=https://127.0.0.1:$((PORT + 90)) run_admin ref restore game main
  exit_code=$?
  [ $exit_code = 6 ] || break
done
[ $exit_code = 0 ] || exit 0
run_admin ref log game main
[ "$(read_remote_file main secret.key)" = absent ] || report_wrong "secret.key is on main after $command_count restore command(s), the last with exit code 0"
