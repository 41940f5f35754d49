#!/usr/bin/env bash
# Promise: a pack ends early only if its node has a fault, the quorum is lost or the store returns wrong bytes.
# Trigger: stock Git clones from a ready edge that is still downloading the history, so it reads through a voter. That one
#   voter of three is killed.
# Expected: the edge continues from another voter, as it does for the cache fills of a loaded edge, and the clone succeeds.
# Failure: the edge cuts the pack, and the clone fails.
# CONTROL=1: the edge has loaded the history before the clone, and a voter is killed in the same way.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 1
kill_process edge1
rm -rf $WORK/cluster/edge1/data
for index in $(seq 12); do commit_random_file file$index 3000000; done
git push -q $REMOTE main || fail_setup "the first push failed"
push_large_history release 30
limit_download_rate edge1 30mbit
start_node edge1
wait_until 90 is_ready edge1 || fail_setup "the edge is not ready"
is_control && sleep 25
timeout --kill-after=2 200 git clone -q --bare --single-branch ${URL[edge1]}/game.git $WORK/clone.git >$WORK/clone.out 2>&1 &
clone_pid=$!
has_received_pack_bytes() { [ -n "$(find $WORK/clone.git/objects/pack -size +3M)" ]; }
wait_until 60 has_received_pack_bytes || fail_setup "the clone did not begin: $(cat $WORK/clone.out)"
is_control || ! has_metric edge1 weir_edge_read_through_requests_total 0 || fail_setup "the edge did not read through a voter"
victim=voter1
for name in voter2 voter3; do (($(read_metric $name weir_repository_sent_bytes_total) > $(read_metric $victim weir_repository_sent_bytes_total))) && victim=$name; done
kill -0 $clone_pid || fail_setup "the clone ended before the fault"
kill_process $victim
wait $clone_pid || {
  cat $WORK/clone.out
  report_wrong "the death of $victim cut a clone from edge1, which had no fault and a quorum"
}
