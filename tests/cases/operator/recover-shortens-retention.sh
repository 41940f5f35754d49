#!/usr/bin/env bash
# Trigger: voter a has a shorter `retention` than b and c, as has every voter that `init` adds to a cluster with a longer period than
#   the default. After a lost quorum, the runbook recovers a, and then adds b again.
# Expected: superseded values and deleted repositories stay for the cluster's period, or `recover` warns of the change.
# Failure: `recover` says nothing of it, and a's setting applies at once. Before b is back, the audit log is dropped, its objects
#   expire, and deleted repositories are erased. The status then shows the long period again.
# CONTROL=1: all voters have the long period.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
declare_nodes a b c
[ $CONTROL = 0 ] && short_retention=4s || short_retention=14d
write_config a "a b c" "retention = '$short_retention'"
for name in b c; do write_config $name "a b c" "retention = '14d'"; done
start_node a b c
export WEIR_URL=${URL[a]}
REMOTE=$WEIR_URL/game.git
wait_until 60 is_ready a b c || fail_setup "no cluster"
sleep 3
create_repository game
create_repository tools
commit_random_file first 100
git push -q $REMOTE main && git push -q $WEIR_URL/tools.git main || fail_setup "push failed"
commit_random_file second 100
git push -q $REMOTE HEAD:refs/heads/topic && git push -q $REMOTE :topic || fail_setup "push failed"
weir admin repo delete tools --yes >/dev/null && weir admin status | grep -q 'Retention: 14d' || fail_setup "the period is not 14d"
wait_until 20 is_healthy
kill_process a b c
rm -rf $WORK/*.run $WORK/c
output=$(weir-server recover --config $WORK/a.toml --accept-data-loss --replace 2>&1) || exit 0
grep -i retention <<<"$output" | grep -qv 'no ref change within' && exit 0
start_node a
wait_until 40 is_ready a || fail_setup "the recovered voter is not ready"
sleep 10
rm -rf $WORK/b/etcd
start_node b
wait_until 40 weir admin member add ${URL[b]} || fail_setup "member add failed"
sleep 3
git init -q --bare $WORK/probe
problems=
fetch_error=$(git -C $WORK/probe fetch -q $REMOTE $(git rev-parse HEAD) 2>&1) || problems+=" $(grep -o 'has expired' <<<"$fetch_error" | head -1) (commit of topic);"
weir admin repo restore tools >/dev/null 2>&1 || problems+=" the deleted repository is erased;"
[ -z "$problems" ] || report_wrong "after $SECONDS s, with '$(weir admin status | grep Retention)':$problems"
