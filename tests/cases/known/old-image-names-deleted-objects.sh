#!/bin/bash
# Known issue: the object store has no copy of what garbage collection has deleted.
# Trigger: a branch with an evicted file is deleted and collected. The only voter is then recovered from an image that has the branch.
#   The retention of 2 s shortens the store's grace period, which is a day by default.
# Expected: a clone succeeds. Failure: the branch lacks its file.
# Control: the branch is not deleted.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_evicted_project
stop_node voter1
save_image voter1 image
start_node voter1
wait_until 40 is_healthy || fail_setup "no restart"
is_control || delete_evicted_branch || fail_setup "the object was not deleted"
stop_node voter1
restore_image voter1 image
recover_voter voter1 || fail_setup "no recovery: $(cat $WORK/recover.log)"
start_node voter1
wait_until 40 read_ref $WEIR_URL art || fail_setup "the recovered voter does not serve"
timeout 60 git clone -q $REMOTE $WORK/clone 2>$WORK/clone.log || report_wrong "the branch lacks its file: $(head -1 $WORK/clone.log)"
report_right "the clone succeeds"
