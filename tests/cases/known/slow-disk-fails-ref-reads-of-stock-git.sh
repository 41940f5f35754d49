#!/bin/bash
# Known issue (race): the check of a token waits for the voter's own read barrier, also if the request is then forwarded.
# Promise: a voter whose disk is degraded forwards stock Git's fetches (docs/internals/replication.md).
# Trigger: each sync of a follower and of its etcd member takes 2 s, while another voter gets pushes. The cluster has tokens.
# Expected: stock Git's ref reads at that follower succeed, since a majority is healthy.
# Failure: the barrier times out, and the follower answers 503.
# Control: the syncs are not delayed.
. "$(dirname "$0")/../lib.sh"
start_tls_cluster 3 0
commit_file a base
push_source
wait_for_replication
[ "$(get_leader)" = voter3 ] && slow_voter=voter2 || slow_voter=voter3
if ! is_control; then
  for pid in ${PID[$slow_voter]} $(pgrep -P "${PID[$slow_voter]}"); do
    start_process "strace$pid" strace -f -qq -o /dev/null -p "$pid" -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_exit=2s
  done
fi
start_process writer bash -c 'while git commit -q --allow-empty -m write; do git push -q "$0" main; sleep .1; done' "$REMOTE"
deadline=$((SECONDS + 40))
while ((SECONDS < deadline)); do
  output=$(timeout 30 git ls-remote "${URL[$slow_voter]}/game.git" main 2>&1) || report_wrong "a ref read at $slow_voter failed: ${output:-no answer in 30 s}"
  sleep .2
done
report_right "$slow_voter answered every ref read"
