#!/bin/bash
# Known issue: only the clock orders the two recoveries.
# Trigger: a cluster is recovered and regrown. An image from before that is recovered on a machine whose clock is two days behind, with no
#   membership file and no object store, and acknowledges a push. The voters of the first recovery start. Needs libfaketime.
# Expected: they stop. Failure: the voter of the later recovery stops.
# Control: the clock is right.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
library=$(compgen -G '/usr/lib/*/faketime/libfaketimeMT.so.1' | head -1)
[ -n "$library" ] || fail_setup "no libfaketime"
start_cluster 3 0
commit_file a base
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
stop_node voter1 voter2 voter3
save_image voter1 image
recover_voter voter1 || fail_setup "no recovery: $(cat $WORK/recover.log)"
start_node voter1
add_former_voters voter2 voter3 || fail_setup "the former voters were not added"
stop_node voter1 voter2 voter3
restore_image voter1 image
rm $WORK/voter1.toml.membership*
is_control && offset=+0 || offset=-2d
LD_PRELOAD=$library FAKETIME=$offset FAKETIME_DONT_FAKE_MONOTONIC=1 recover_voter voter1 || fail_setup "no second recovery: $(cat $WORK/recover.log)"
start_node voter1
commit_file a recovered
wait_until 40 push_commit $WEIR_URL main || fail_setup "the recovered voter accepts no push"
start_node voter2 voter3
wait_until 60 grep -q 'has replaced the cluster' $WORK/voter{1,2}.log || fail_setup "no voter stops"
[ "$(read_ref $WEIR_URL main)" = "$(git rev-parse HEAD)" ] || report_wrong "the later recovery does not serve its acknowledged push"
report_right "the earlier recovery has stopped"
