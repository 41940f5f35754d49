#!/usr/bin/env bash
# Promise: a rejected update never takes effect; weir reports each ref's exact outcome.
# Trigger: weir pushes through a TCP load balancer, which closes the reused connection and delivers the request late. libcurl sends
#   the push again without Weir-Repeated, and that copy is refused for another user's lock. The lock is then released.
# Expected: after exit code 3 the branch never changes.
# Failure: the first copy takes effect after the refusal.
# CONTROL=1: the load balancer closes no connection.
# shellcheck disable=SC2030,SC2031 # The subshell is another user.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0
start_tls_cluster 3 0
start_balancer voter1
ada_token=$(create_token ada) bob_token=$(create_token bob)
commit_random_file hero.psd 100
git push -q $REMOTE main || fail_setup "the first push failed"
(
  WEIR_TOKEN=$bob_token
  weir clone $REMOTE $WORK/bob && weir -C $WORK/bob lock hero.psd
) >/dev/null 2>&1 || fail_setup "no lock"
# The nodes are behind a proxy that refuses connections, so weir reaches only the load balancer.
export WEIR_TOKEN=$ada_token
git config --global http.proxy http://127.0.0.1:9
export no_proxy=$CLIENT_HOST
weir clone $BALANCER_REMOTE $WORK/ada >/dev/null 2>&1 || fail_setup "no workspace"
cd $WORK/ada || exit 2
commit_random_file hero.psd 3000
commit=$(git rev-parse HEAD)
is_control || echo delay-request >$WORK/balancer/mode
timeout 60 weir push
status=$?
git config --global --unset http.proxy
is_control || [ -e $WORK/balancer/held ] || fail_setup "the push did not pass the load balancer"
WEIR_TOKEN=$bob_token weir -C $WORK/bob unlock hero.psd >/dev/null || fail_setup "the unlock failed"
touch $WORK/balancer/release
sleep 3
((status != 3)) || ! has_ref_value voter2 refs/heads/main $commit || report_wrong "weir push exited with 3, and main then moved to its commit"
