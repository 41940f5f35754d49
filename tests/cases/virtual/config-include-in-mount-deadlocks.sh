#!/usr/bin/env bash
# Promise: stock Git works in a mount, and a request fails after weir.retryTimeout.
# Trigger: the repository's configuration includes a tracked file of the mount (`git config include.path "$PWD/tools/gitconfig"`)
#   whose content has not been read yet. The mount's process runs `git config` while it holds the mutex that the read of that file needs.
# Expected: Git and reads of other files work, or fail within weir.retryTimeout (3 s here).
# Failure: every Git command and every read of a file that is not cached blocks without a limit.
# CONTROL=1 includes a copy of the file that is outside the mount.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
mkdir source/tools source/src
printf '[alias]\n\tst = status\n' >source/tools/gitconfig
echo content >source/src/main.c
commit_and_push_source
git config --global weir.retryTimeout 3s
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null || fail_setup clone
included_path=$WORK/game/tools/gitconfig
! is_control || included_path=$WORK/source/tools/gitconfig
timeout 20 git -C game config include.path "$included_path" || fail_setup "git config"
timeout -s KILL 30 git -C game st >/dev/null 2>&1
git_exit_code=$?
timeout -s KILL 30 cat game/src/main.c >/dev/null 2>&1
read_exit_code=$?
if [ $git_exit_code = 137 ] || [ $read_exit_code = 137 ]; then
  kill -KILL "$(get_daemon_pid)"
  report_wrong "blocked for 30 s with a healthy server (exit codes: git status $git_exit_code, cat of another file $read_exit_code)"
fi
echo "OK: git exited with $git_exit_code and cat with $read_exit_code"
