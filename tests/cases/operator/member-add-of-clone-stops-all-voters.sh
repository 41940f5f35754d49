#!/usr/bin/env bash
# Trigger: a staging voter was cloned from a disk image with `recover`, at a URL of its own, as "Disk images" prescribes. Later it
#   gets the configuration of a new production voter, but keeps its data directory. The operator runs `weir admin member add`.
# Expected: the node or `member add` refuses, and the production cluster goes on.
# Failure: `member add` puts the clone's URL into the membership. Every production voter then takes the clone for its successor,
#   writes etcd/superseded, and refuses pushes and ref reads, also after the clone has stopped. `member remove` is refused too.
# CONTROL=1: the data directory is emptied first.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
start_named_nodes "a b c" ""
create_repository game
commit_random_file first 1000
git push -q $REMOTE main || fail_setup "push failed"
declare_nodes d
write_config d d
stop_node a b c
cp -a $WORK/c $WORK/d # The clone has no route to the original during `recover`.
weir-server recover --config $WORK/d.toml --accept-data-loss --clone >/dev/null || fail_setup "recover failed"
start_node a b c d
wait_until 60 is_ready a b c d || fail_setup "the clone and the original do not both run"
sleep 5
is_ready a b c >/dev/null || fail_setup "the original stopped before member add"
stop_node d
[ $CONTROL = 0 ] || rm -rf $WORK/d
write_config d "a b c"
start_node d
wait_until 10 curl -sf ${URL[d]}/healthz
timeout 15 weir admin member add ${URL[d]} >/dev/null 2>&1
echo "member add: exit code $?"
kill_process d
sleep 3
wait_until 20 git ls-remote $REMOTE ||
  report_wrong "production refuses ref reads; superseded: $(
    cd $WORK || exit 2
    ls [abc]/etcd/superseded | xargs
  )"
