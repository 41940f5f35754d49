#!/bin/bash
# Known issue: no node has any evidence of the rollback.
# Trigger: the data directories and position files of all voters are restored from images, without `recover`.
# Expected: the voters refuse requests. Failure: main goes back to its value in the images.
# Control: the position files are kept.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file a first
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
first=$(git rev-parse HEAD)
stop_node voter1 voter2 voter3
for name in voter1 voter2 voter3; do
  save_image $name $name.image
  cp $WORK/$name.toml.membership.position $WORK/$name.position-image || fail_setup "no position file"
done
start_node voter1 voter2 voter3
commit_file a second
wait_until 40 push_commit $WEIR_URL main || fail_setup "no second push"
stop_node voter1 voter2 voter3
for name in voter1 voter2 voter3; do
  restore_image $name $name.image
  is_control || cp $WORK/$name.position-image $WORK/$name.toml.membership.position
done
start_node voter1 voter2 voter3
has_decided() { grep -q 'the log was rolled back' $WORK/voter1.log || read_ref $WEIR_URL main; }
wait_until 60 has_decided || fail_setup "voter1 neither serves nor reports a rollback"
[ "$(read_ref $WEIR_URL main)" != $first ] || report_wrong "main went back to ${first:0:8}"
report_right "voter1 refuses the old log"
