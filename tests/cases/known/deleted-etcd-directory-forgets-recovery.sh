#!/bin/bash
# Promise: if a majority has lost data, "the cluster stops if a marker, a node's state or its position file shows the loss".
# Trigger: voter1 is recovered and acknowledges a push. voter2 learns of the recovery. Its etcd/ is deleted, as in step 4 of
#   "A lost quorum", but it is not added yet. The data disk of voter1 is restored from before the recovery, and all three start.
# Expected: no voter serves the old ref. Failure: voter2 and voter3 confirm the old history, and voter1 drops its record.
# CONTROL=1 keeps etcd/ on voter2, and with it the file etcd/superseded.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file file first
wait_until 40 push_commit "$WEIR_URL" main && wait_until 30 is_healthy || fail_setup "the first push failed"
old_commit=$(git rev-parse HEAD)
stop_node voter2 # First, so that its state is not ahead of the other logs.
stop_node voter1 voter3
save_image voter1 voter1.image
recover_voter voter1 || fail_setup "$(cat "$WORK/recover.log")"
start_node voter1
commit_file file second
wait_until 40 push_commit "$WEIR_URL" main || fail_setup "the second push failed"
start_node voter2
wait_until 20 test -e "$WORK/voter2/etcd/superseded" || fail_setup "voter2 has not learned of the recovery"
stop_node voter2 voter1
is_control || rm -rf "$WORK/voter2/etcd"
restore_image voter1 voter1.image
start_node voter1 voter2 voter3
is_old_ref_served() { [ "$(timeout 3 git ls-remote "$REMOTE" refs/heads/main | cut -f1)" = "$old_commit" ]; }
is_control && timeout_seconds=15 || timeout_seconds=60
wait_until $timeout_seconds is_old_ref_served || report_right "voter1 does not serve the old ref"
report_wrong "voter1 serves the ref from before the acknowledged push"
