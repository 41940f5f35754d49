#!/bin/bash
# Known issue: the blocks of a voter's whole machine are restored from when it was the only voter.
# Trigger: a cluster grows from one voter to three. voter1's disk, configuration and membership file are restored from before that.
#   The others' connections to it fail for the first seconds.
# Expected: voter1 refuses requests, or serves the current refs.
# Failure: it serves the old value of main, and acknowledges a push that the cluster lacks, until the others reach it.
# Control: the image is from after the growth.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_proxied_voter
commit_file a first
git push -q $REMOTE main || fail_setup "no push"
first=$(git rev-parse HEAD)
take_image() {
  stop_node voter1
  save_image voter1 image
  ln $WORK/voter1.toml.membership $WORK/membership-image # A copy of the blocks keeps the inode.
  cp $WORK/voter1.toml.membership.position $WORK/position-image
  start_node voter1
  wait_until 40 is_healthy || fail_setup "no restart"
}
is_control || take_image
for index in 2 3; do
  configure_voter $index 1
  start_node voter$index
  add_voter voter$index || fail_setup "voter$index was not added: $(tail -2 $WORK/voter$index.log)"
done
wait_until 40 is_healthy || fail_setup "no growth"
! is_control || take_image
commit_file a second
git push -q $REMOTE main || fail_setup "no push"
second=$(git rev-parse HEAD)
kill_process voter1
wait_until 30 read_ref ${URL[voter2]} main || fail_setup "no quorum"
restore_image voter1 image
rm $WORK/voter1.toml.membership
mv $WORK/membership-image $WORK/voter1.toml.membership
mv $WORK/position-image $WORK/voter1.toml.membership.position
set_relay_target 0
start_node voter1
wait_until 15 read_ref $DIRECT_URL main
served=$(read_ref $DIRECT_URL main)
git checkout -q $first
commit_file a divergent
is_acknowledged=false
push_commit $DIRECT_URL HEAD:main && is_acknowledged=true
if $is_acknowledged; then report_wrong "voter1 served main=${served:0:8} after ${second:0:8}, and acknowledged $(git rev-parse --short=8 HEAD); voter2 has $(read_ref ${URL[voter2]} main | cut -c1-8), voter1 now '$(read_ref $DIRECT_URL main | cut -c1-8)'"; fi
[ "$served" != $first ] || report_wrong "voter1 served the old value of main"
report_right "voter1 served '${served:0:8}' and refused the push"
