#!/usr/bin/env bash
# Promise: stock Git and mmap work in a mount, and a write that succeeds is never lost.
# Trigger: a running program has stored to a shared mapping of a 60 MB tracked file, and the user runs `git checkout other`, which has
#   another version of it. The fsmonitor hook calls syncfs(2), which starts the writeback of a FUSE file and does not wait for it.
# Expected: as in a plain checkout, Git refuses to overwrite the local change.
# Failure: Git takes the file for unchanged, replaces it and exits with 0. The store is nowhere, and munmap and close succeed.
# CONTROL=1 uses a plain Git checkout.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
head -c 60M /dev/urandom >source/level.bin
commit_and_push_source
echo "another version" >source/level.bin
commit_and_push_source other
if is_control; then git clone -q "$REMOTE" game; else timeout 60 weir clone --virtual "$REMOTE" game >/dev/null; fi || fail_setup clone
sleep 2
timeout 60 git -C game status -s || fail_setup "git status"
timeout 150 python3 "$HELPERS/map_and_store.py" game/level.bin "$WORK/stored" >program.log 2>&1 &
program_pid=$!
wait_until 60 test -e stored || fail_setup "the program did not store"
timeout 100 git -C game checkout -q other 2>/dev/null
checkout_exit_code=$?
rm stored
wait $program_pid
[ "$(timeout 60 head -c 5 game/level.bin | tr -d '\0')" != HELLO ] || {
  echo "OK: the file has the store"
  exit 0
}
! grep -rqa ^HELLO .weir-*/weir-virtual/lost+found 2>/dev/null || {
  echo "OK: lost+found has the store"
  exit 0
}
report_wrong "git checkout exited with $checkout_exit_code and discarded the store; the program reported: $(tail -n 1 program.log)"
