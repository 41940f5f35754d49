#!/usr/bin/env bash
# Promise: a repeated push takes effect at most once, and a late copy does not restore a branch that was deleted meanwhile.
# Trigger: stock Git creates a branch through a TCP load balancer, which closes the reused connection before the response. Git's
#   libcurl sends the push again by itself. Between the two copies another user deletes the branch.
# Expected: the acknowledged deletion stands.
# Failure: the one git push takes effect twice, and the branch exists again.
# CONTROL=1: the load balancer closes no connection.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
start_balancer voter1
ada_token=$(create_token ada) bob_token=$(create_token bob)
commit_random_file first 100
git push -q $REMOTE main || fail_setup "the first push failed"
commit_random_file by-ada 3000
commit=$(git rev-parse HEAD)
is_control || echo lose-response >$WORK/balancer/mode
WEIR_TOKEN=$ada_token timeout 60 git push $BALANCER_REMOTE HEAD:refs/heads/topic >$WORK/push.out 2>&1 &
push_pid=$!
wait_until 20 has_ref_value voter2 refs/heads/topic $commit || fail_setup "the first copy did not take effect"
WEIR_TOKEN=$bob_token git push -q ${URL[voter2]}/game.git :refs/heads/topic || fail_setup "the deletion failed"
touch $WORK/balancer/release
wait $push_pid
cat $WORK/push.out
! has_ref_value voter2 refs/heads/topic $commit || report_wrong "one git push created topic twice, and undid an acknowledged deletion"
