#!/usr/bin/env bash
# Promise: a voter that starts with a damaged disk rejoins by itself.
# Trigger: one block of a stopped voter's etcd write-ahead log gives EIO. Needs root and a loop device.
# Expected: the member is replaced, as it is when the same block has wrong bytes.
# Failure: the voter stays not_ready until an operator acts. The status names the file.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=5s
limit_node_memory 2048
mount_voter_disk
start_cluster 3 0 "storage.reserved_space = '20MiB'"
commit_random_file a 100
git push -q $REMOTE main || fail_setup "the push failed"
wait_for_replication
stop_node voter1
log_file=$(ls $WORK/voter1/data/etcd/member/wal/*.wal)
# The control damages the same block, but leaves it readable.
if ((CONTROL)); then flip_bit $log_file 1000; else make_block_unreadable $log_file 0; fi
start_node voter1
wait_until 60 is_ready voter1 || report_wrong "voter1 has not rejoined after 60 s: $(curl -s ${URL[voter1]}/readyz | sed "s|$WORK||")"
