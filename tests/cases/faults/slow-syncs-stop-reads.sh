#!/usr/bin/env bash
# Promise: no `weir` command fails while a majority works, and an acknowledged push is visible within 5 s.
# Trigger: each sync of every voter's etcd takes DELAY_MS longer, as on a busy shared disk. strace adds the delay. There is no load.
# Expected: ref reads are slower, and succeed.
# Failure: they get 503 after 10 s, for as long as the disks are slow.
# CONTROL=1: strace adds only 1 ms.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
delay_ms=${DELAY_MS:-300}
! is_control || delay_ms=1
command -v strace >/dev/null || fail_setup "strace is not installed"
mkdir "$WORK/cluster"
mount -t tmpfs -o size=1g tmpfs "$WORK/cluster" || fail_setup "cannot mount a tmpfs"
start_tls_cluster 3 0
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
for name in voter1 voter2 voter3; do
  etcd_pid=$(pgrep --parent "${PID[$name]}")
  start_process $name.strace strace -f -o /dev/null -p "${etcd_pid%% *}" -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_exit=$((delay_ms * 1000))
  wait_until 10 grep attached "$WORK/$name.strace.log" || fail_setup "strace did not attach"
done
sleep 5
failure_count=0
for name in voter1 voter2 voter3 voter1 voter2 voter3; do
  git ls-remote "${URL[$name]}/game.git" main >/dev/null 2>>"$WORK/read.errors" || ((++failure_count))
done
((failure_count < 3)) || report_wrong "$failure_count of 6 ref reads failed with syncs of $delay_ms ms: $(head -1 "$WORK/read.errors")"
echo "$failure_count of 6 ref reads failed"
