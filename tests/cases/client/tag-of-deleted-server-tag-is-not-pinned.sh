#!/usr/bin/env bash
# Known issue: N52.
# Promise: W28, B10 (syncs and the timer pin what local refs need).
# Trigger: the user tags a commit while a lightweight tag of the server, "nightly", names it too. The server's tag then moves to an
#          unrelated commit. The user keeps running "weir sync", "git pull" and "weir daemon renew-pins", but no "weir fetch".
#          In the control the server's tag is annotated, so that its id differs from that of the user's tag.
# Expected: the user's tag can be checked out after the retention period.
# Failure: it is never pinned, there is no warning, and "weir sync --no-fetch good-build" exits with 5.
. "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster --retention 8s
echo 1 >source/file
commit_source first
push_source
git -C source checkout -q --detach
echo nightly >source/file
commit_source nightly
if [ "$CONTROL" = 1 ]; then git -C source tag -m nightly nightly; else git -C source tag nightly; fi
push_source nightly
weir -q clone "$REPOSITORY_URL" game || fail_setup clone
cd game || exit 2
git tag good-build 'nightly^{commit}'
git -C ../source tag -f nightly main >/dev/null
push_source +nightly
for round in $(seq 24); do
  { weir -q sync && git pull -q && weir -q daemon renew-pins; } || fail_setup "renewal in round $round"
  weir -q admin gc game >/dev/null || fail_setup gc
  sleep 1
done
output=$(weir sync --no-fetch good-build 2>&1)
status=$?
[ $status = 0 ] && [ "$(cat file)" = nightly ] || report_wrong "the sync to the local tag exited with $status: $output"
