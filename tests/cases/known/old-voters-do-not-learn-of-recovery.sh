#!/bin/bash
# Known issue: the old voters see only that one voter is down.
# Trigger: voter1 is recovered, acknowledges a push, and is stopped. The other two start with their etcd data. There is no object store.
# Expected: they refuse pushes. Failure: both clusters acknowledge an update of main from one old value.
# Control: voter1 keeps running.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 3 0
commit_file a base
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
base=$(git rev-parse HEAD)
stop_node voter1 voter2 voter3
recover_voter voter1 || fail_setup "no recovery: $(cat $WORK/recover.log)"
start_node voter1
commit_file a recovered
wait_until 40 push_commit $WEIR_URL main || fail_setup "the recovered voter accepts no push"
is_control || stop_node voter1
start_node voter2 voter3
git checkout -q $base
commit_file a old
has_decided() { grep -q 'has replaced the cluster' $WORK/voter2.log || read_ref ${URL[voter2]} main; }
wait_until 60 has_decided || fail_setup "voter2 neither serves nor reports the recovery"
! push_commit ${URL[voter2]} HEAD:main || report_wrong "both clusters acknowledged an update of main from ${base:0:8}"
report_right "the old voters refuse pushes"
