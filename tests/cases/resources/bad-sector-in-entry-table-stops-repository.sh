#!/usr/bin/env bash
# Promise: server.md: "An entry table is damaged at the start: it is fetched again".
# Trigger: the last block of one segment file of a stopped voter gives EIO. Both other voters have the segment. Needs root and a loop device.
# Expected: the voter fetches the segment, and serves the repository. Until then it is not ready.
# Failure: it writes the fetched tail into the damaged file in place. A write of part of a block must read that block first, so it fails
#   each time. The voter answers 503 to every fetch of the repository and refuses its pushes for ever, while /readyz says 200.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
mount_voter_disk
start_cluster 3 0 "storage.reserved_space = '20MiB'" "storage.scrub_interval = '10s'"
commit_random_file a 3000000
git push -q $REMOTE main || fail_setup "the push failed"
wait_for_replication
stop_node voter1
segment_file=$(find $WORK/voter1 -name '*.segment' -size +2M)
size=$(stat -c %s $segment_file)
# The control damages the same block, but leaves it readable.
if ((CONTROL)); then flip_bit $segment_file $((size - 1)); else make_block_unreadable $segment_file $(((size - 1) / 4096)); fi
start_node voter1
clone_repository() {
  rm -rf $WORK/clone
  timeout 20 git clone -q $REMOTE $WORK/clone
}
wait_until 60 clone_repository ||
  report_wrong "no clone from voter1 works for 60 s; /readyz: $(curl -s ${URL[voter1]}/readyz); its log: $(grep -o 'this node cannot load.*' $WORK/voter1.log | tail -1 | sed "s|$WORK||")"
