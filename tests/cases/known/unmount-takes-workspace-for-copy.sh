#!/bin/bash
# Promise: `weir unmount` unmounts a workspace.
# Trigger: another process moves the Git directory into the working tree between two stat(2) calls of the command. That is usually
#   the mount process as it ends. Here it is a second unmount, while strace has stopped the first.
# Expected: exit code 0. Failure: exit code 3, "is a copy without a Git directory".
# CONTROL=1 omits the second unmount.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
workspace=$WORK/workspace
git push -q "$REMOTE" main && weir -q clone --virtual "$REMOTE" "$workspace" || fail_setup "no mount"
git_directory=$(git -C "$workspace" rev-parse --absolute-git-dir)
weir -q unmount "$workspace" || fail_setup "no unmount"
mv "$workspace/${git_directory##*/}" "$git_directory" || fail_setup "no Git directory" # As after the removal of the mount.
start_process unmount strace -o "$WORK/trace" -P "$git_directory/weir-virtual/marker" -e inject=%%stat:signal=STOP:when=1 \
  weir unmount "$workspace"
wait_until 30 grep -q "stopped by SIGSTOP" "$WORK/trace" || fail_setup "the unmount has not stopped: $(cat "$WORK/unmount.log")"
is_control || weir -q unmount "$workspace" || fail_setup "no second unmount"
kill -CONT -- "-${PID[unmount]}"
wait_until 30 grep -q "exited with" "$WORK/trace" || fail_setup "the unmount has not ended"
grep -q "exited with 0" "$WORK/trace" || report_wrong "$(cat "$WORK/unmount.log")"
report_right "the workspace is unmounted"
