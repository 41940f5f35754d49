#!/bin/bash
# Promise: `weir unlock` releases the locks of its workspace on a healthy cluster.
# Trigger: 24 `weir unlock` commands run at once in one workspace, each for another file, as with `xargs -P`.
# Expected: all succeed.
# Failure: most end with "other lock commands in this workspace came first 100 times", and their locks stay.
# CONTROL=1: the commands run one at a time.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 3 0
seed_repository
clone_with_weir ada
use_identity ada
for index in {1..24}; do echo "$index" >"art/$index.psd"; done
{ git add art && git commit -qm art && git push -q origin main && weir -q lock art/*.psd; } || fail_setup "no locks"
is_control && process_count=1 || process_count=24
output=$(printf '%s\n' art/*.psd | xargs -P "$process_count" -n 1 weir -q unlock 2>&1) ||
  report_wrong "$(weir locks | grep -c art/) of 25 locks stay: $(head -1 <<<"$output")"
