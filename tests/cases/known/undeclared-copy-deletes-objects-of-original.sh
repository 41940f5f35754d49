#!/bin/bash
# Known issue: the copy sees what the original would see after a reboot.
# Trigger: the only voter is down. A copy of its machine's blocks runs without `recover` and with the same bucket, and deletes a branch
#   with an evicted file. The original then returns. The retention of 2 s shortens the store's grace period, which is a day by default.
# Expected: the original serves the branch. Failure: the copy has deleted its object.
# Control: the copy deletes no branch.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_evicted_project
stop_node voter1
save_image voter1 original
cp $WORK/voter1.toml.membership.position $WORK/original-position
start_node voter1 # From here on it is the copy.
wait_until 40 is_healthy || fail_setup "the copy does not start"
is_control || delete_evicted_branch || report_right "the copy keeps the object"
stop_node voter1
restore_image voter1 original
cp $WORK/original-position $WORK/voter1.toml.membership.position
start_node voter1
wait_until 40 read_ref $WEIR_URL art || fail_setup "the original does not serve"
timeout 60 git clone -q $REMOTE $WORK/clone 2>$WORK/clone.log || report_wrong "the original lost its file: $(head -1 $WORK/clone.log)"
report_right "the clone succeeds"
