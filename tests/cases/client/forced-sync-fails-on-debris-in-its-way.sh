#!/bin/bash
# Promise: `sync --force` ends at the server's commit whatever the last job left.
# Trigger: an untracked directory is at the path of a new file. In a mount it is a repository whose .git has a socket, as Git's
# fsmonitor--daemon leaves. With DEEP=1 the files are real, and it has a path of more than 4,096 bytes instead.
# Expected: exit code 0 and the new file, as in 0.3.0. Failure: every forced sync fails; in a mount each leaves a partial copy.
# CONTROL=1 leaves out the socket or the long path.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo 1 >source/file
commit_source first
push_source
options=(--virtual)
[ "${DEEP:-0}" = 0 ] || options=()
weir -q clone "${options[@]}" "$REMOTE" workspace || fail_setup clone
echo 2 >source/tool
commit_source second
push_source
git init -q workspace/tool
[ "$CONTROL" != 0 ] || (cd workspace/tool && python3 -c '
import os, socket
if os.environ.get("DEEP", "0") == "0":
    socket.socket(socket.AF_UNIX).bind(".git/fsmonitor--daemon.ipc")
else:
    for _ in range(22):
        os.mkdir("d" * 200)
        os.chdir("d" * 200)') || fail_setup trigger
cd workspace || fail_setup cd
weir sync --force >/dev/null 2>&1
output=$(weir sync --force 2>&1) || report_wrong "the second forced sync exited with $?: ${output:0:300}"
[ "$(cat tool)" = 2 ] || report_wrong "tool is not the new file"
