#!/bin/bash
# Promise: `weir lock` locks all files or none, and a refusal means that no copy took effect.
# Trigger: ada locks two files, and the response is lost. Before her repetition, a maintainer breaks one lock and takes it.
# Expected: the command succeeds, or it is refused and ada holds no lock.
# Failure: "nothing was locked", exit code 3, and ada holds the other lock.
# CONTROL=1: the response is delivered.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
run_admin token create lead --maintain game >"$WORK/lead.token" 2>/dev/null || fail_setup "no token"
clone_with_weir ada lead
use_identity lead
condition="weir locks | grep hero | grep -q ada && weir unlock --force art/hero.psd && weir lock art/hero.psd"
! is_control || condition="$condition && false"
setsid python3 "$HELPERS/cut_response_relay.py" $((PORT + 90)) "$PORT" "$WORK/relay-ready" "$condition" >/dev/null 2>&1 &
disown
wait_until 10 test -e "$WORK/relay-ready" || fail_setup "no relay"
use_identity ada
git config http.proxy http://127.0.0.1:$((PORT + 90))
output=$(weir lock art/hero.psd src/a.c 2>&1)
exit_code=$?
git config --unset http.proxy
weir locks | grep -q lead || fail_setup "the maintainer has no lock"
if ((exit_code == 3)) && weir locks --mine | grep -q src/a.c; then
  report_wrong "ada holds src/a.c after: $(xargs <<<"$output")"
fi
