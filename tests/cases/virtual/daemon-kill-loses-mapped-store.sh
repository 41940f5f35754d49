#!/usr/bin/env bash
# Promise: if the daemon is killed, no written byte is lost.
# Trigger: a running program has stored to a shared mapping of a 100 KB file, and the daemon gets SIGKILL. The dirty page is only in the
#   kernel's cache of the dead mount. On a local disk, the store survives the end of any process.
# Expected: the file has the store after the next mount, or the program gets an error.
# Failure: munmap and close succeed, and the file has its old content.
# CONTROL=1 makes the program call msync before the kill.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
head -c 100K /dev/urandom >source/level.bin
commit_and_push_source
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null || fail_setup clone
USES_MSYNC=${CONTROL/0/} timeout 150 python3 "$HELPERS/map_and_store.py" game/level.bin "$WORK/stored" >program.log 2>&1 &
program_pid=$!
wait_until 60 test -e stored || fail_setup "the program did not store"
kill -KILL "$(get_daemon_pid)"
sleep 1
rm stored
wait $program_pid
timeout 60 weir mount game >/dev/null 2>&1 || fail_setup mount
[ "$(timeout 60 head -c 5 game/level.bin | tr -d '\0')" != HELLO ] || {
  echo "OK: the file has the store"
  exit 0
}
grep -qx closed program.log || {
  echo "OK: the program got an error"
  exit 0
}
report_wrong "the store is lost, although munmap and close succeeded"
