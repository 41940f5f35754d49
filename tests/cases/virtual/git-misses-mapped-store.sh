#!/usr/bin/env bash
# Promise: stock Git and mmap work in a mount. The manual says that the fsmonitor hook flushes dirty mappings.
# Trigger: a running program has stored to a shared mapping of a 60 MB tracked file, and the user runs `git commit -a`.
#   The hook calls syncfs(2), which starts the writeback of a FUSE file and does not wait for it.
# Expected: as in a plain checkout, the commit has the store.
# Failure: the commit has the user's other edit and omits this one.
# CONTROL=1 uses a plain Git checkout.
cases_directory=$(dirname "$(realpath "$0")")
. "$cases_directory/lib.sh"
head -c 60M /dev/urandom >seed/level.bin
echo old >seed/notes.txt
push_seed
if [ -n "${CONTROL:-}" ]; then git clone -q "$URL" game; else timeout 60 weir clone --virtual "$URL" game >/dev/null; fi || fail_setup clone
sleep 2
timeout 60 git -C game status -s || fail_setup "git status"
echo new >game/notes.txt
timeout 150 python3 "$cases_directory/map_and_store.py" game/level.bin "$T/stored" >/dev/null &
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
