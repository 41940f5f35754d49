#!/usr/bin/env bash
# Promise: no command fails while a majority works.
# Trigger: each sync of every voter's etcd suddenly takes DELAY_MS longer. strace adds the delay. No node has seen a slow read yet.
# Expected: the first ref reads and the first push of stock Git are slow, and succeed, on voters and on an edge.
# Failure: they get 503, because each attempt is abandoned before its answer.
# CONTROL=1: strace adds only 1 ms.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
delay_ms=${DELAY_MS:-500}
! is_control || delay_ms=1
command -v strace >/dev/null || fail_setup "strace is not installed"
mkdir "$WORK/cluster"
mount -t tmpfs -o size=1g tmpfs "$WORK/cluster" || fail_setup "cannot mount a tmpfs"
start_tls_cluster 3 1
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
commit_random_file second 100
for name in voter1 voter2 voter3; do
  etcd_pid=$(cat /proc/"${PID[$name]}"/task/*/children)
  start_process $name.strace strace -f -o /dev/null -p "${etcd_pid%% *}" -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_exit=$((delay_ms * 1000))
done
for name in voter1 voter2 voter3; do wait_until 10 grep attached "$WORK/$name.strace.log" || fail_setup "strace did not attach"; done
declare -A client_pid
for name in voter1 voter2 voter3 edge1; do
  git ls-remote "${URL[$name]}/game.git" main >/dev/null 2>"$WORK/$name.errors" &
  client_pid[$name]=$!
done
git push -q "${URL[edge1]}/game.git" main 2>"$WORK/push.errors" &
client_pid[push]=$!
failures=
for name in "${!client_pid[@]}"; do
  wait "${client_pid[$name]}" || failures+="$name: $(head -1 "$WORK/$name.errors"); "
done
[ -z "$failures" ] || report_wrong "with syncs of $delay_ms ms: $failures"
