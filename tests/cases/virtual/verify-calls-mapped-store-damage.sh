#!/usr/bin/env bash
# Promise: every weir command works in a mount, also with mmap.
# Trigger: a program has stored to a shared mapping of a tracked file, with no msync, and `weir verify` runs.
# Expected: the file is listed as a local change, as with real files.
# Failure: exit code 8 (damage), with the advice to remove the file and run `git restore`, which deletes the edit.
# CONTROL=1 calls msync.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 'hello world' >source/file
commit_and_push_source
weir -q clone --virtual "$REMOTE" game || fail_setup clone
git -C game status -s || fail_setup "git status"
USES_MSYNC=${CONTROL/0/} python3 "$HELPERS/map_and_store.py" game/file "$WORK/flag" >/dev/null &
mapper_pid=$!
wait_until 10 test -e flag || fail_setup "no mapping"
output=$(cd game && weir verify 2>&1)
status=$?
rm flag
wait $mapper_pid
[ $status = 0 ] || report_wrong "weir verify exited with $status: $output"
