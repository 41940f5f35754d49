#!/bin/bash
# Promise: C7, and docs/internals/replication.md: if a majority has lost data, "the cluster stops if a marker, a node's state or its
#   position file shows the loss".
# Trigger: membership_file is not writable, so there are no position files. After a recovery, voter1 and the added voter2 acknowledge a
#   push. voter1 reboots with an image from before the push. The data disk of voter2 returns, without a reboot, to its image from
#   step 4 of "A lost quorum": the old state and no etcd/. The marker of voter2 has the commit index of the push.
# Expected: no voter serves the old ref.
# Without the fix: discard_marker_of_earlier_history() deletes that marker, although it is of the current history.
# Control: the image of voter2 is from after `member add`.
# DEFAULT_SETTINGS=1 has writable position files, and restores them with the images.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
if [ "${DEFAULT_SETTINGS:-0}" = 1 ]; then
start_cluster 3 0
save_image() { cp -a "$WORK/$1" "$WORK/$2" && cp -a "$WORK/$1.toml.membership.position" "$WORK/$1.position"; }
else
mkdir "$WORK/read-only"
mount -t tmpfs -o ro none "$WORK/read-only" || fail_setup "no mount"
start_cluster 3 0 "membership_file = '$WORK/read-only/membership'"
fi
commit_file file first
{ wait_until 40 push_commit "$WEIR_URL" main && wait_until 30 is_healthy; } || fail_setup "the first push failed"
first=$(git rev-parse HEAD)
sleep 2
stop_node voter1 voter2 voter3
recover_voter voter1 || fail_setup "$(cat "$WORK/recover.log")"
start_node voter1
for name in voter2 voter3; do rm -rf "$WORK/$name/etcd"; done
is_control || save_image voter2 voter2.image
start_node voter2 voter3
{ add_voter voter2 && add_voter voter3 && wait_until 40 is_healthy; } || fail_setup "the voters were not added: $(tail -n 4 "$WORK"/voter?.log)"
sleep 2
stop_node voter3
sleep 1
stop_node voter1 voter2
save_image voter1 voter1.image
is_control && save_image voter2 voter2.image
start_node voter1 voter2
for index in $(seq 10); do
  commit_file file $index
  wait_until 40 push_commit "$WEIR_URL" main || fail_setup "push $index failed"
done
acknowledged=$(git rev-parse HEAD)
sleep 2
stop_node voter1 voter2
restore_image voter1 voter1.image
rm -rf "$WORK/voter2"
cp -a "$WORK/voter2.image" "$WORK/voter2"
[ "${DEFAULT_SETTINGS:-0}" = 0 ] || for name in voter1 voter2; do cp -a "$WORK/$name.position" "$WORK/$name.toml.membership.position"; done
start_node voter1 voter2 voter3
is_old_ref_served() { [ "$(read_ref "$WEIR_URL" refs/heads/main)" = "$first" ]; }
wait_until 25 is_old_ref_served || report_right "the old ref is not served: $(grep 'not running' "$WORK/voter1.log" | tail -1)"
git reset -q --hard "$first"
commit_file file other
push_result=refused
wait_until 20 push_commit "$WEIR_URL" main && push_result=acknowledged
report_wrong "voter1 serves main=${first:0:8} after ${acknowledged:0:8} was acknowledged; a push onto the old value is $push_result"
