#!/bin/bash
# Promise: B3, C7, and docs/internals/replication.md: if a majority has lost data, "the cluster stops if a marker, a node's
#   state or its position file shows the loss".
# Trigger: the process of voter3 is stopped (no reboot), and voter1 and voter2 acknowledge a push. voter1 is recovered, with that
#   push, and the recovery is abandoned: the data disks of voter1 and voter2 are restored from older images. All position files
#   are intact, and that of voter2 names the push. All three voters start.
# Expected: no voter serves the old ref or acknowledges a push onto it.
# Failure: voter2 confirms the history while its etcd member is stopped, without a check of its recorded position. voter1 has not
#   copied that position, since merge_position() skips a voter with a later history. voter1 and voter3 serve the old ref.
# Control: no recovery. LOST_DISK=1 empties the disk of voter2 instead of restoring its image.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file file first
{ wait_until 40 push_commit "$WEIR_URL" main && wait_until 30 is_healthy; } || fail_setup "the first push failed"
first=$(git rev-parse HEAD)
for name in voter2 voter1; do
  stop_node $name
  save_image $name $name.image
  start_node $name
  wait_until 60 is_healthy || fail_setup "no restart of $name"
done
sleep 2
stop_node voter3
commit_file file second
wait_until 40 push_commit "$WEIR_URL" main || fail_setup "the second push failed"
acknowledged=$(git rev-parse HEAD)
[ "$(read_ref "${URL[voter2]}" refs/heads/main)" = "$acknowledged" ] || fail_setup "voter2 lacks the second push"
sleep 3
stop_node voter1 voter2
if ! is_control; then
  recover_voter voter1 || fail_setup "$(cat "$WORK/recover.log")"
  start_node voter1
  wait_until 60 read_ref "$WEIR_URL" refs/heads/main || fail_setup "no recovery"
  [ "$(read_ref "$WEIR_URL" refs/heads/main)" = "$acknowledged" ] || fail_setup "the recovery lacks the second push"
  sleep 3
  stop_node voter1
fi
for name in voter1 voter2; do restore_image $name $name.image; done
[ "${LOST_DISK:-0}" = 0 ] || rm -rf "$WORK/voter2"
start_node voter1 voter2 voter3
is_old_ref_served() { for name in voter1 voter3; do [ "$(read_ref "${URL[$name]}" refs/heads/main)" = "$first" ] && return; done; }
wait_until 45 is_old_ref_served || report_right "no voter serves the old ref"
git reset -q --hard "$first"
commit_file file third
push_result=refused
wait_until 20 push_commit "${URL[$name]}" main && push_result=acknowledged
report_wrong "$name serves main=${first:0:8} after ${acknowledged:0:8} was acknowledged; a push onto the old value is $push_result"
