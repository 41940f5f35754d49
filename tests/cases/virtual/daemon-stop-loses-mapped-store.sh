#!/usr/bin/env bash
# Promise: a write that succeeds is never lost, also when the daemon ends.
# Trigger: a program has stored to a shared mapping of a 60 MB tracked file, and `weir daemon stop` runs (STOP_COMMAND=unmount
#   uses `weir unmount --force`). The mount calls syncfs(2) first, which starts the writeback of a FUSE file and does not wait for it.
# Expected: the file has the store after the next mount, lost+found has it, or the program or the command gets an error.
# Failure: the command exits with 0, munmap and close succeed, and the file has its old content.
# CONTROL=1 makes the program call msync before the stop.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
head -c 60M /dev/urandom >source/level.bin
commit_and_push_source
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null || fail_setup clone
USES_MSYNC=${CONTROL/0/} timeout 150 python3 "$HELPERS/map_and_store.py" game/level.bin "$WORK/stored" >program.log 2>&1 &
program_pid=$!
wait_until 60 test -e stored || fail_setup "the program did not store"
if [ "${STOP_COMMAND:-}" = unmount ]; then timeout 60 weir unmount --force game; else timeout 60 weir daemon stop; fi >/dev/null
stop_exit_code=$?
rm stored
wait $program_pid
timeout 60 weir mount game >/dev/null 2>&1 || fail_setup mount
[ "$(timeout 60 head -c 5 game/level.bin | tr -d '\0')" != HELLO ] || {
  echo "OK: the file has the store"
  exit 0
}
[ $stop_exit_code = 0 ] && grep -qx closed program.log || {
  echo "OK: an error was reported"
  exit 0
}
! grep -rqa ^HELLO .weir-*/weir-virtual/lost+found 2>/dev/null || {
  echo "OK: lost+found has the store"
  exit 0
}
report_wrong "the store is lost, although the stop exited with 0 and munmap and close succeeded"
