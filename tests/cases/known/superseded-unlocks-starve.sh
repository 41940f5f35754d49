#!/bin/bash
# Promise: `weir unlock` releases the locks of its workspace on a healthy cluster.
# Trigger: 60 `weir unlock` commands run at once in one workspace, each for another file. An editor locks one further
#   file every 2 s.
# Expected: all succeed within 90 s.
# Failure: many still run. A superseded command chooses its next request number before its delay of up to 20 s, so
#   each command that is answered during the delay supersedes it again.
# CONTROL=1: the unlocks run one at a time.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
for index in {1..60}; do echo 1 | tee "old$index.psd" >"new$index.psd"; done
git add .
start_lock_project
weir -q lock old*.psd >/dev/null || fail_setup "no locks"
# shellcheck disable=SC2016 # The inner shell expands it.
start_process editor bash -c 'for path in new*.psd; do weir -q lock "$path"; sleep 2; done'
is_control && process_count=1 || process_count=60
start_time=$SECONDS
printf '%s\n' old*.psd | timeout 90 xargs -P "$process_count" -n 1 weir -q unlock >"$WORK/unlock.log" 2>&1 ||
  report_wrong "$(weir locks | grep -c '^old') of 60 locks stay after $((SECONDS - start_time)) s"
report_right "the locks were released in $((SECONDS - start_time)) s"
