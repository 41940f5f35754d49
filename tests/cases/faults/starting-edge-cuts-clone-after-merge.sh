#!/usr/bin/env bash
# Known issue: the edge continues only from a pack with the same bytes, and a merge changes their order.
# Promise: a pack ends early only if its node has a fault, the quorum is lost or the store returns wrong bytes.
# Trigger: stock Git clones from a starting edge, which reads through a voter. A merge replaces the segments of the pack,
#   and then that voter is killed.
# Expected: the edge continues from another voter.
# Failure: the edge cuts the pack, and the clone fails.
# CONTROL=1: nothing is merged.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 1
kill_process edge1
rm -rf $WORK/cluster/edge1/data
for index in $(seq 7); do
  commit_random_file file$index 3000000
  git push -q $REMOTE main || fail_setup "a push failed"
done
push_large_history release 30
find $WORK/cluster/voter1/data/repositories -name '*.segment' >$WORK/segments
limit_download_rate edge1 20mbit
start_node edge1
wait_until 90 is_ready edge1 || fail_setup "the edge is not ready"
timeout --kill-after=2 200 git clone -q --bare --single-branch ${URL[edge1]}/game.git $WORK/clone.git >$WORK/clone.out 2>&1 &
clone_pid=$!
has_received_pack_bytes() { [ -n "$(find $WORK/clone.git/objects/pack -size +3M)" ]; }
wait_until 60 has_received_pack_bytes || fail_setup "the clone did not begin: $(cat $WORK/clone.out)"
! has_metric edge1 weir_edge_read_through_requests_total 0 || fail_setup "the edge did not read through a voter"
if ! is_control; then
  limit_download_rate edge1 1mbit # The clone must outlast the merge.
  git checkout -q -b other
  for index in 1 2 3; do
    commit_random_file other$index 3000000
    git push -q $REMOTE other || fail_setup "a push failed"
  done
  has_merged() { find $WORK/cluster/voter1/data/repositories -name "*.segment" -size +20M | grep -qvxF -f $WORK/segments; }
  wait_until 60 has_merged || fail_setup "no merge"
  sleep 1
  limit_download_rate edge1 20mbit
fi
victim=voter1
for name in voter2 voter3; do (($(read_metric $name weir_repository_sent_bytes_total) > $(read_metric $victim weir_repository_sent_bytes_total))) && victim=$name; done
kill -0 $clone_pid || fail_setup "the clone ended before the fault"
kill_process $victim
wait $clone_pid || {
  cat $WORK/clone.out
  report_wrong "the death of $victim cut a clone from edge1, which had no fault and a quorum"
}
