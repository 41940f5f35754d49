#!/bin/bash
# Trigger: a cluster grows from one voter to three. voter1 reboots with a disk image from when it was the only voter. Its configuration
#   lists the other two, and it can reach them; only their connections to it fail for the first seconds (a proxy is not up yet).
# Expected: voter1 asks the others, and then refuses or serves the current refs.
# Failure: it serves the old value of main, and acknowledges a push that the cluster lacks.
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
configure_voter 1 "1 2 3" "${PROXY_SETTINGS[@]}"
! is_control || take_image
commit_file a second
git push -q $REMOTE main || fail_setup "no push"
second=$(git rev-parse HEAD)
kill_process voter1
wait_until 30 read_ref ${URL[voter2]} main || fail_setup "no quorum"
restore_image voter1 image
set_relay_target 0
start_node voter1
wait_until 15 read_ref $DIRECT_URL main
served=$(read_ref $DIRECT_URL main)
git checkout -q $first
commit_file a divergent
is_acknowledged=false
push_commit $DIRECT_URL HEAD:main && is_acknowledged=true
set_relay_target $((PORT + 11))
sleep 8
if $is_acknowledged; then report_wrong "voter1 served main=${served:0:8} after ${second:0:8}, and acknowledged $(git rev-parse --short=8 HEAD); voter2 has $(read_ref ${URL[voter2]} main | cut -c1-8), voter1 now '$(read_ref $DIRECT_URL main | cut -c1-8)'"; fi
[ "$served" != $first ] || report_wrong "voter1 served the old value of main"
report_right "voter1 served '${served:0:8}' and refused the push"
