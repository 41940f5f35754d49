#!/bin/bash
# Known issue: KS3, KS4, KS5, KS43.
# KS43, which names only refused reads on one node. Promises O10, O28, C26.
# Trigger: voter1's image is recovered a second time. voter2, which had joined the first recovery, is added by step 4 of "A lost quorum".
# Expected: voter1 keeps serving, whether voter2 joins or is refused.
# Failure: voter2 is promoted and then stops its etcd member, so the recovered voter loses its quorum too, until voter2's state/ is deleted.
# Control: voter2's state/ is deleted before it is added.
. "$(dirname "$0")/lib.sh"
start_cluster 3
commit_file a first
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
stop_node voter1 voter2 voter3
save_image voter1 image
run_recovery() { recover_voter voter1 && start_node voter1 && wait_until 30 read_ref $WEIR_URL main || fail_setup "no recovery"; }
run_recovery
add_former_voters voter2 voter3 || fail_setup "voters were not added"
commit_file a second
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
stop_node voter1 voter2 voter3
restore_image voter1 image
run_recovery
rm -r $WORK/voter2/etcd
! is_control || rm -r $WORK/voter2/state
start_node voter2
wait_until 20 curl -sf ${URL[voter2]}/healthz
timeout 40 weir admin member add ${URL[voter2]} 2>&1 | tail -1
sleep 3
wait_until 30 read_ref $WEIR_URL main && report_right "voter1 serves"
report_wrong "voter1 has had no quorum for 30 s since voter2 was added; voter2: $(grep -m1 -o 'cannot follow the log.*forked' $WORK/voter2.log)"
