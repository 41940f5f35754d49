#!/usr/bin/env bash
# Promise: a read barrier waits for no sync.
# Trigger: after a push, each sync of every voter's etcd suddenly takes 1 s longer, so that no proposal ends within a probe's timeout.
#   strace adds the delay.
# Expected: every ref read of the next 20 s succeeds, on voters and on an edge.
# Failure: they get 503, because a voter whose probe fails gives no staged head.
# CONTROL=1: strace adds only 1 ms.
. "$(dirname "$0")/../lib.sh"
delay_ms=1000
! is_control || delay_ms=1
command -v strace >/dev/null || fail_setup "strace is not installed"
start_tls_cluster 3 1
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 is_healthy; } || fail_setup "the push failed"
wait_for_replication
for name in voter1 voter2 voter3; do
  etcd_pid=$(pgrep -P "${PID[$name]}" -x etcd)
  start_process $name.strace strace -f -o /dev/null -p "$etcd_pid" -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_exit=$((delay_ms * 1000))
done
for name in voter1 voter2 voter3; do wait_until 10 grep attached "$WORK/$name.strace.log" || fail_setup "strace did not attach"; done
end_seconds=$((SECONDS + 20))
while ((SECONDS < end_seconds)); do
  for name in voter1 voter2 voter3 edge1; do
    start_ms=$(date +%s%3N)
    refs=$(git ls-remote "${URL[$name]}/game.git" main 2>&1) || report_wrong "$name: $refs"
    [ "${refs%%$'\t'*}" = "$(git rev-parse main)" ] || report_wrong "$name lists $refs"
    echo "$name: $(($(date +%s%3N) - start_ms)) ms"
  done
  sleep 1
done
