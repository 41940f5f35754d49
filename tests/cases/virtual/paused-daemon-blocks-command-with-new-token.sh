#!/usr/bin/env bash
# Promise: a paused daemon delays a command in a mount by seconds.
# Trigger: the daemon is paused, its mount still serves, and a command brings a WEIR_TOKEN that the mount has not seen, as each job of a
#   build agent does. mount_workspace() calls the daemon's renew-pins method with no timeout.
# Expected: `weir status` works or fails within seconds, as it does for a follower or for transfer between hosts.
# Failure: it blocks for as long as the daemon is paused.
# CONTROL=1 leaves out the token.
. "$(dirname "$0")/../lib.sh"
cd "$WORK" || exit 2
start_dev_cluster 1
echo content >source/file
commit_and_push_source
git config --global weir.retryTimeout 5s
timeout 60 weir clone --virtual "$REMOTE" game >/dev/null || fail_setup clone
daemon_pid=$(get_daemon_pid)
kill -STOP "$daemon_pid"
is_control || export WEIR_TOKEN=token-of-the-next-job
timeout 45 weir -C game status >/dev/null
exit_code=$?
kill -CONT "$daemon_pid"
[ $exit_code != 124 ] || report_wrong "weir status was still blocked after 45 s"
echo "OK: weir status exited with $exit_code"
