#!/bin/bash
# Promise: after the data disks of all voters are restored from images, the cluster stops and loses nothing, until "the newest
#   disks return" (docs/guarantees.md).
# Trigger: the voters refuse the rolled-back log until etcd has taken a snapshot, about 90 s, and are restarted once. (About 190 s need
#   no restart.) The operator then returns the newest disks one voter at a time, up to 25 s apart.
# Expected: the cluster resumes with the acknowledged push, and no node serves the old ref.
# Failure: the last voter with an image has the highest Raft term, and its snapshot overwrites the etcd logs on the newest disks.
#   All three voters go on refusing, although each has its newest disk.
# Control: all three disks return at once.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
voters=(voter1 voter2 voter3)
has_etcd_snapshots() { for name in "${voters[@]}"; do find "$WORK/$name/etcd" -name '*.snap' | grep . || return 1; done; }
has_refused() { curl -s -m 15 "${URL[voter1]}/game.git/info/refs?service=git-receive-pack" | grep 'rolled back'; }
start_cluster 3 0
commit_file file first
{ push_commit "$WEIR_URL" main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
stop_node "${voters[@]}"
for name in "${voters[@]}"; do save_image "$name" "$name.old"; done
start_node "${voters[@]}"
wait_until 60 is_healthy || fail_setup "no restart"
commit_file file second
push_commit "$WEIR_URL" main || fail_setup "the second push failed"
acknowledged=$(git rev-parse main)
sleep 3
stop_node "${voters[@]}"
for name in "${voters[@]}"; do
  save_image "$name" "$name.newest"
  restore_image "$name" "$name.old"
done
start_node "${voters[@]}"
wait_until 30 has_refused || fail_setup "the voters do not refuse"
wait_until 150 has_etcd_snapshots || report_right "the refusing voters append too few Raft entries for a snapshot"
kill_process "${voters[@]}"
start_node "${voters[@]}"
sleep 5
! is_control || kill_process "${voters[@]}"
for name in "${voters[@]}"; do
  is_control || kill_process "$name"
  restore_image "$name" "$name.newest"
  start_node "$name"
  is_control || wait_until 25 grep 'has forked' "$WORK/voter1.log" "$WORK/voter2.log"
done
wait_until 45 read_ref "$WEIR_URL" refs/heads/main ||
  report_wrong "45 s after every voter got its newest disk: $(grep -h -o 'cannot follow the log.*' "$WORK"/voter?.log | tail -1)"
[ "$(read_ref "$WEIR_URL" refs/heads/main)" = "$acknowledged" ] || report_wrong "main is not the acknowledged $acknowledged"
report_right "the cluster resumed with the acknowledged push"
