#!/bin/bash
# Promise: B1, C1.
# Trigger: all voters boot with empty data directories and wait. The operator copies the newest data into each directory,
#   without stopping the voter first, and then restarts the voters. The log has been trimmed.
# Expected: the voters serve the acknowledged ref after the restart.
# Failure: the waiting node has an empty RocksDB database open in state/, and deletes the restored table files when it closes it.
#   Each voter moves state/ to state.damaged, and no ref can be read.
# Control: the voters are stopped before the copy.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
voters="voter1 voter2 voter3"
start_cluster 3 0 "retained_log_entries = 8"
for index in $(seq 25); do
  commit_file file $index
  wait_until 30 push_commit "$WEIR_URL" main || fail_setup "push $index failed"
done
tip=$(git rev-parse HEAD)
sleep 3
stop_node $voters
start_node $voters
wait_until 60 is_healthy || fail_setup "no restart"
stop_node $voters
for name in $voters; do
  mv "$WORK/$name" "$WORK/$name.image"
  rm -rf "$WORK/$name.run"
done
start_node $voters
for name in $voters; do wait_until 20 grep -q "no voter has a log" "$WORK/$name.log" || fail_setup "$name does not wait"; done
if is_control; then
  stop_node $voters
  for name in $voters; do restore_image $name $name.image; done
else
  # etcd/ is copied last, so that no member starts on a partial copy.
  for name in $voters; do tar -C "$WORK/$name.image" --exclude=./etcd -c . | tar -C "$WORK/$name" -x || fail_setup "no copy"; done
  sleep 1
  for name in $voters; do
    cp -a "$WORK/$name.image/etcd" "$WORK/$name/etcd.new" && rm -rf "$WORK/$name/etcd" && mv -T "$WORK/$name/etcd.new" "$WORK/$name/etcd"
  done
  sleep 2
  stop_node $voters
fi
start_node $voters
has_tip() { [ "$(read_ref "$WEIR_URL" refs/heads/main)" = "$tip" ]; }
wait_until 25 has_tip && report_right "the restored ref is served"
report_wrong "no ref is served; $(cd "$WORK" && echo voter?/state.damaged); $(grep -h -m1 'moving the stored' "$WORK/voter1.log" | cut -c1-300)"
