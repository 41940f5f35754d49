#!/usr/bin/env bash
# Promise: "remote rejected" means that the ref has not changed; a rejected update never takes effect.
# Trigger: stock Git pushes through a TCP load balancer, which closes the reused connection before the response. Git's libcurl
#   sends the push again by itself. Between the two copies another user pushes on top of the first.
# Expected: Git is told that the push succeeded, or that its outcome is unknown.
# Failure: Git prints "[remote rejected] (stale info ...)", and the audit log and the branch have the push.
# CONTROL=1: the load balancer closes no connection.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
start_balancer voter1
ada_token=$(create_token ada) bob_token=$(create_token bob)
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
commit_random_file by-ada 3000
ada_commit=$(git rev-parse HEAD)
commit_random_file by-bob 100
is_control || echo lose-response >$WORK/balancer/mode
WEIR_TOKEN=$ada_token timeout 60 git push $BALANCER_REMOTE $ada_commit:refs/heads/main >$WORK/push.out 2>&1 &
push_pid=$!
wait_until 20 has_ref_value voter2 refs/heads/main $ada_commit || fail_setup "the first copy did not take effect"
WEIR_TOKEN=$bob_token git push -q ${URL[voter2]}/game.git main || fail_setup "the second user's push failed"
touch $WORK/balancer/release
wait $push_pid
cat $WORK/push.out
! grep -q 'remote rejected' $WORK/push.out || report_wrong "Git printed 'remote rejected' for a push that moved main to $ada_commit"
