#!/usr/bin/env bash
# Expired objects are deleted automatically, every eighth of the retention period and at least daily.
# Trigger: each voter is restarted with SIGTERM more often than that interval, one at a time. With the defaults, a nightly
#   rolling restart is enough. Here the retention period is 64 s, so the interval is 8 s.
# Expected: the commit of a deleted branch is deleted within the retention period, its margin and a few intervals.
# Failure: no cycle ever runs, since each process first waits a whole interval. `weir admin status` reports no problem.
# CONTROL=1 leaves out the restarts.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0 "retention = '64s'"
commit_random_file code 1000
git push -q $REMOTE main || fail_setup "push of main"
git checkout -qb secret
commit_random_file password 1000
git push -q $REMOTE secret || fail_setup "push of secret"
blob=$(git rev-parse HEAD:password)
git push -q $REMOTE :secret || fail_setup "deletion of secret"
is_expired() {
  rm -rf $WORK/probe
  git init -q --bare $WORK/probe
  git -C $WORK/probe fetch -q $REMOTE $blob 2>&1 | grep -q expired
}

# The retention clock stops while the voter restarts. Each of its ticks is at least 1.6 s, and is an entry of the idle log.
# Each start adds one other entry. 60 ticks cover the retention period, its margin and three intervals. They take under 150 s unless restarts are slow.
first_sequence=$(read_metric voter1 weir_log_applied_sequence)
count_ticks() { echo $(($(read_metric voter1 weir_log_applied_sequence) - first_sequence - restart_count)); }
deadline=$((SECONDS + 150)) restart_count=0
while ((SECONDS < deadline || $(count_ticks) < 60)); do
  is_expired && {
    echo "the blob has expired, after $restart_count restarts and $(count_ticks) ticks"
    exit 0
  }
  if [ $CONTROL = 0 ]; then
    stop_node voter1
    start_node voter1
    ((restart_count++))
    sleep 6
    is_ready voter1 >/dev/null || wait_until 20 is_ready voter1 || fail_setup "voter1 is not ready"
  else
    sleep 6
  fi
done
weir admin gc game >/dev/null && is_expired || fail_setup "the retention period has not ended"
report_wrong "150 s and 60 ticks after the deletion, with retention 64 s, no cycle had run in $restart_count restarts; 'weir admin gc' then deleted the blob"
