#!/usr/bin/env bash
# Known issue: N52.
# Promise: W28, B10 (syncs pin what local refs need; first-day.md: "each fetch, pull or sync renews that for your local branches").
# Trigger: a local branch rests on a deleted branch of the server. The user syncs to a new commit id every second, and no timer runs.
#          In the control the user syncs to "origin/main", which names the same commits.
# Expected: the local branch can be checked out after the retention period.
# Failure: no such sync renews a pin, and "weir sync --no-fetch topic" exits with 5.
. "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster --retention 8s
echo 1 >source/file
commit_source first
git -C source branch base
push_source
git -C source switch -q base
echo base >source/base.txt
commit_source base
push_source base
git -C source switch -q main
weir -q clone "$REPOSITORY_URL" game || fail_setup clone
cd game || exit 2
git branch -q --no-track topic origin/base
push_source :base
for round in $(seq 24); do
  echo "$round" >../source/counter
  commit_source "$round"
  push_source
  if [ "$CONTROL" = 1 ]; then revision=origin/main; else revision=$(git -C ../source rev-parse HEAD); fi
  weir -q sync "$revision" || fail_setup "sync in round $round"
  weir -q admin gc game >/dev/null || fail_setup gc
  sleep 1
done
output=$(weir sync --no-fetch topic 2>&1)
status=$?
[ $status = 0 ] && [ -e base.txt ] || report_wrong "the sync to the local branch exited with $status: $output"
