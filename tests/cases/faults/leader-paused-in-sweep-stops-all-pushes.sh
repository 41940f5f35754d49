#!/usr/bin/env bash
# Promise: three voters tolerate the loss of one, and no weir command fails while a majority works.
# Trigger: the weir-server process of the leading voter is paused, but not its etcd, during a sweep of garbage collection.
#   The script repeats short pauses until one meets a sweep.
# Expected: the other two voters abort the sweep, and accept pushes.
# Failure: only the leader's process aborts a sweep, and etcd keeps that leader. Every push to the repository waits 24 s and is
#   refused, on every node, for as long as the pause lasts.
# CONTROL=1: the same pauses, with no garbage to sweep.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0 "retention = '4s'"
commit_random_file first 100
git push -q $REMOTE main && weir clone $REMOTE $WORK/agent >/dev/null 2>&1 || fail_setup "no workspace"
leader=$(get_leader)
[ $leader = voter1 ] && other=voter2 || other=voter1
OTHER_REMOTE=${URL[$other]}/game.git
is_control || start_process garbage bash -c "while sleep .1; do git push -qf $OTHER_REMOTE \$(git commit-tree -m \$RANDOM 'main^{tree}'):refs/heads/scratch; done"
sleep 6
is_blocked=
for ((attempt = 1, end = SECONDS + 140; SECONDS < end; attempt++)); do
  is_control && ((attempt > 30)) && break
  weir admin --url ${URL[$leader]} gc game >/dev/null 2>&1 &
  sleep 0.0$((RANDOM % 8))$((RANDOM % 10))
  kill -STOP ${PID[$leader]}
  timeout 8 git push -q $OTHER_REMOTE main:refs/heads/probe$attempt 2>/dev/null || {
    is_blocked=1
    break
  }
  kill -CONT ${PID[$leader]}
  wait $!
  sleep .2
done
[ -n "$is_blocked" ] || {
  echo "no push was blocked in $((attempt - 1)) pauses"
  exit 0
}
echo "pause $attempt blocked a push"
git ls-remote $OTHER_REMOTE >/dev/null || fail_setup "$other has no quorum"
start=$SECONDS
(
  cd $WORK/agent || exit 2
  commit_random_file second 100
  timeout 110 weir push
)
status=$?
duration=$((SECONDS - start))
kill -CONT ${PID[$leader]}
timeout 30 git push -q $OTHER_REMOTE main:refs/heads/after && echo "a push succeeds once $leader has resumed"
((status == 0)) || report_wrong "with only $leader's server paused, weir push exited with $status after $duration s"
