#!/usr/bin/env bash
# Promise: stock Git and mmap work in a mount. The manual says that the fsmonitor hook flushes dirty mappings.
# Trigger: a running program has stored to a shared mapping of a 60 MB tracked file, and the user runs `git commit -a`.
#   The hook calls syncfs(2), which starts the writeback of a FUSE file and does not wait for it.
# Expected: as in a plain checkout, the commit has the store.
# Failure: the commit has the user's other edit and omits this one.
# CONTROL=1 uses a plain Git checkout.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
head -c 60M /dev/urandom >source/level.bin
echo old >source/notes.txt
commit_and_push_source
if is_control; then git clone -q "$REMOTE" game; else timeout 60 weir clone --virtual "$REMOTE" game >/dev/null; fi || fail_setup clone
sleep 2
timeout 60 git -C game status -s || fail_setup "git status"
echo new >game/notes.txt
timeout 150 python3 "$HELPERS/map_and_store.py" game/level.bin "$WORK/stored" >/dev/null &
program_pid=$!
wait_until 60 test -e stored || fail_setup "the program did not store"
timeout 100 git -C game commit -qam edit
commit_exit_code=$?
rm stored
wait $program_pid
[ $commit_exit_code = 0 ] || {
  echo "OK: the commit failed"
  exit 0
}
committed_paths=$(timeout 60 git -C game diff-tree -r --name-only HEAD^ HEAD | xargs)
[ "$committed_paths" = "level.bin notes.txt" ] || report_wrong "git commit -a exited with 0 and committed only: $committed_paths"
echo "OK: the commit has both edits"
