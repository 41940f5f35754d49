#!/usr/bin/env bash
# Promise: no command fails while a majority works, on an edge too.
# Trigger: each sync of every voter's etcd takes DELAY_MS longer. strace adds the delay.
# Expected: a push through the edge succeeds, and the edge and a voter serve it and are ready.
# Failure: read barriers with timeouts of 1 to 2 s fail, so the edge finds no voter with a quorum.
# CONTROL=1: strace adds only 1 ms.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
delay_ms=${DELAY_MS:-300}
! is_control || delay_ms=1
command -v strace >/dev/null || fail_setup "strace is not installed"
mkdir "$WORK/cluster"
mount -t tmpfs -o size=1g tmpfs "$WORK/cluster" || fail_setup "cannot mount a tmpfs"
start_tls_cluster 3 1
commit_random_file first 100
{ git push -q "$REMOTE" main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
for name in voter1 voter2 voter3; do
  etcd_pid=$(pgrep --parent "${PID[$name]}")
  start_process $name.strace strace -f -o /dev/null -p "${etcd_pid%% *}" -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_exit=$((delay_ms * 1000))
  wait_until 10 grep attached "$WORK/$name.strace.log" || fail_setup "strace did not attach"
done
sleep 5
commit_random_file second 100
git push -q "${URL[edge1]}/game.git" main 2>"$WORK/errors" || report_wrong "the push to edge1 failed: $(head -1 "$WORK/errors")"
for name in edge1 voter1; do
  has_ref_value $name refs/heads/main "$(git rev-parse main)" || report_wrong "$name does not serve the push"
  curl -sf -m 30 --cacert "$GIT_SSL_CAINFO" "${URL[$name]}/readyz" >/dev/null || report_wrong "$name is not ready"
done
