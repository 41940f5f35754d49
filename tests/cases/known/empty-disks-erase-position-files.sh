#!/bin/bash
# Promise: past the loss of a minority, "the cluster stops if a marker, a node's state or its position file shows the loss"
#   (docs/internals/replication.md), and so it does after the data disks of all voters are restored from images (docs/guarantees.md).
# Trigger: all three voters boot once with empty data directories, as when their volumes are lost or not mounted. Their
#   membership and position files are intact. The data disks are then restored from images that lack an acknowledged push.
# Expected: the voters refuse requests both times.
# Failure: they found a new cluster, which calls the repository absent and overwrites both files. After the restore, main goes backwards.
# Control: the voters do not boot before the restore.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
voters=(voter1 voter2 voter3)
start_cluster 3 0
commit_file file first
{ push_commit "$WEIR_URL" main && wait_until 20 is_healthy; } || fail_setup "the first push failed"
stop_node "${voters[@]}"
for name in "${voters[@]}"; do save_image "$name" "$name.image"; done
start_node "${voters[@]}"
wait_until 60 is_healthy || fail_setup "no restart"
commit_file file second
push_commit "$WEIR_URL" main || fail_setup "the second push failed"
acknowledged=$(git rev-parse main) empty_answer=''
sleep 3
stop_node "${voters[@]}"
if ! is_control; then
  for name in "${voters[@]}"; do rm -rf "${WORK:?}/$name" "$WORK/$name.run"; done
  start_node "${voters[@]}"
  ! wait_until 30 is_healthy || empty_answer="; with empty disks all were ready, and Git printed: $(git ls-remote "$REMOTE" 2>&1 | head -1)"
  sleep 3
  stop_node "${voters[@]}"
fi
for name in "${voters[@]}"; do restore_image "$name" "$name.image"; done
start_node "${voters[@]}"
wait_until 30 read_ref "$WEIR_URL" refs/heads/main
if served=$(read_ref "$WEIR_URL" refs/heads/main) && [ "$served" != "$acknowledged" ]; then
  report_wrong "main is $served after $acknowledged was acknowledged$empty_answer"
fi
[ -z "$empty_answer" ] || report_wrong "the voters founded a new cluster$empty_answer"
report_right "the voters refuse requests"
