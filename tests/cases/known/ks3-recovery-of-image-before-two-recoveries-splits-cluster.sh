#!/bin/bash
# Known issue: KS3, KS4, KS5, KS43.
# KS3. Promises B1, B2, O11.
# Trigger: voter1 is restored from an image that predates two recoveries, and recovered. It acknowledges a push.
#   The other two voters then start with their etcd data, and can reach it.
# Expected: they refuse pushes, as after any other recovery.
# Failure: they acknowledge an update of main from the old value, and the recovered voter stops, so its push is served nowhere.
# Control: the image is from after the two recoveries.
. "$(dirname "$0")/lib.sh"
start_cluster 3
commit_file a first
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
base=$(git rev-parse HEAD)
for _ in 1 2; do
  stop_node voter1 voter2 voter3
  [ -e $WORK/image ] || save_image voter1 image
  recover_voter voter1 || fail_setup "no recovery: $(cat $WORK/recover.log)"
  start_node voter1
  add_former_voters voter2 voter3 || fail_setup "voters were not added"
done
stop_node voter1 voter2 voter3
is_control || restore_image voter1 image
recover_voter voter1 || report_right "recover refused: $(cat $WORK/recover.log)"
start_node voter1
wait_until 30 read_ref $WEIR_URL main || fail_setup "the recovered voter is not ready"
commit_file a recovered
push_commit $WEIR_URL main || report_right "the recovered voter refuses pushes"
acknowledged=$(git rev-parse HEAD)
start_node voter2 voter3
sleep 15 # Voters ask each other every 2 s.
git checkout -q $base
commit_file a old
push_commit ${URL[voter2]} HEAD:main || report_right "the old voters refuse pushes"
report_wrong "the recovered voter acknowledged main ${base:0:8} -> ${acknowledged:0:8}, and then voter2 ${base:0:8} -> $(git rev-parse --short=8 HEAD); voter1 now serves '$(read_ref $WEIR_URL main | cut -c1-8)'"
