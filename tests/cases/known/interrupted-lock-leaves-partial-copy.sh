#!/bin/bash
# Promise: the next command removes the temporary files of an interrupted one, and core.sharedRepository is supported.
# Trigger: `weir lock` gets SIGTERM while it copies a large lockable file that another user owns.
# Expected: after the lock is repeated and the workspace is synced, Git lists no change.
# Failure: a partial copy named tmp_weir_* stays in the working tree, where `git add -A` stages it.
# CONTROL=1 sends no signal. Needs root and setpriv.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
git config --global core.sharedRepository group
commit_file .gitattributes '*.psd lockable'
head -c 200M /dev/zero >large.psd
git add large.psd
start_lock_project
chown 65534 large.psd || fail_setup "no other owner"
lock_command=(setpriv --bounding-set=-fowner --inh-caps=-fowner weir -q lock large.psd)
"${lock_command[@]}" >/dev/null &
lock_pid=$!
if ! is_control; then
  # The copy is open under a temporary name, or under none.
  while kill -0 $lock_pid 2>/dev/null &&
    [ -z "$(find /proc/$lock_pid/fd -lname "$(pwd -P)/tmp_*" -o -lname "$(pwd -P)/#*" 2>/dev/null)" ]; do :; done
  kill $lock_pid 2>/dev/null
fi
wait $lock_pid
{ "${lock_command[@]}" >/dev/null && weir -q sync; } || fail_setup "the repeated lock or the sync failed"
status=$(git status --porcelain)
[ -z "$status" ] || report_wrong "git status lists: $status"
report_right "no temporary file remains"
