#!/usr/bin/env bash
# Promise: the repeated command gives the result of an uninterrupted one, which is that of "git checkout".
# Trigger: "weir sync release", for a branch that only the server has, is killed while it writes files, and is repeated.
# Expected: the new local branch follows origin/release.
# Failure: it has no upstream, so "git pull" fails, and a later sync exits with 0 instead of 4 after the server has deleted the branch.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
git -C source switch -qc release
echo 2 >source/new-file
commit_source second
push_source release
weir -q clone "$REMOTE" game || fail_setup clone
cd game || exit 2
[ "$CONTROL" = 1 ] || run_until_system_call "$PWD" renameat2 weir sync release
weir -q sync release 2>/dev/null || report_wrong "the repeated sync exited with $?"
pull_output=$(git pull --rebase --autostash 2>&1)
pull_status=$?
push_source :release
weir -q sync 2>/dev/null
sync_status=$?
[ $pull_status = 0 ] && [ $sync_status = 4 ] ||
  report_wrong "git pull exited with $pull_status: ${pull_output%%$'\n'*} After the deletion, weir sync exited with $sync_status"
