#!/bin/bash
# Promise: one voter's old image loses no acknowledged push, and does not stop the others.
# Trigger: one disk is recovered twice, and the second recovery grows to three voters. voter1 then reboots with an image of the first recovery.
# Expected: the two healthy voters keep serving, and the acknowledged push stays.
# Failure: both stop. Step 4 of "A lost quorum" (delete etcd/, join voter1) then loses the push.
# Control: the image is from the second recovery, after its growth.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file a first
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
stop_node voter1 voter2 voter3
save_image voter1 original
run_recovery() { recover_voter voter1 && start_node voter1 && wait_until 30 read_ref $WEIR_URL main || fail_setup "no recovery"; }
run_recovery
stop_node voter1
is_control || save_image voter1 image
restore_image voter1 original
run_recovery
add_former_voters voter2 voter3 || fail_setup "voters were not added"
if is_control; then
  stop_node voter1
  save_image voter1 image
  start_node voter1
  wait_until 40 is_healthy || fail_setup "no restart"
fi
commit_file a second
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
second=$(git rev-parse HEAD)
for attempt in 1 2 3 4; do # One reboot did not always show it.
  ((attempt < 4)) || report_right "the healthy voters serve the push"
  kill_process voter1
  wait_until 30 read_ref ${URL[voter2]} main || fail_setup "no quorum"
  restore_image voter1 image
  start_node voter1
  sleep 15 # Voters ask each other every 2 s.
  served=$(read_ref $WEIR_URL main)
  wait_until 20 read_ref ${URL[voter2]} main && [ "$(read_ref ${URL[voter2]} main)" = $second ] || break
  [ -z "$served" ] || [ $served = $second ] || report_wrong "voter1 serves the old value ${served:0:8} of main"
done
stop_node voter2 voter3
rm -r $WORK/voter[23]/state # The runbook's remedy after a second recovery from one disk.
add_former_voters voter2 voter3
report_wrong "both healthy voters stopped while voter1 served '${served:0:8}'; after step 4, main is '$(read_ref ${URL[voter2]} main | cut -c1-8)' on voter2, and ${second:0:8} was acknowledged"
