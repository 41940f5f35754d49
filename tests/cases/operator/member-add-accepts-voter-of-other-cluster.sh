#!/usr/bin/env bash
# Trigger: a spare machine has run a one-voter cluster for a restore test. It gets the configuration of a new voter, but keeps its
#   data directory. The operator starts it and runs `weir admin member add`. Users push through the edges.
# Expected: the node or `member add` refuses, and every acknowledged push is in the cluster.
# Failure: the node goes on as its own cluster, and `member add` lists it as joining and never returns. Edges forward pushes to
#   it, since it has a quorum. They are acknowledged, and the cluster does not have them.
# CONTROL=1: the data directory is emptied first.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
edges="edge1 edge2 edge3 edge4 edge5 edge6" # An edge prefers one voter, by a hash of its name and the voter's URL.
start_named_nodes "a b c" "$edges"
create_repository game
commit_random_file first 1000
git push -q $REMOTE main || fail_setup "push failed"
weir admin backup create $WORK/backup >/dev/null || fail_setup "backup failed"
declare_nodes d
write_config d d
start_node d
wait_until 30 is_ready d || fail_setup "no spare cluster"
weir admin --url ${URL[d]} backup restore $WORK/backup >/dev/null || fail_setup "restore failed"
stop_node d
[ $CONTROL = 0 ] || rm -rf $WORK/d
write_config d "a b c"
start_node d
wait_until 10 curl -sf ${URL[d]}/healthz
timeout 10 weir admin member add ${URL[d]} >/dev/null
echo "member add: exit code $?"
lost_branches=
for edge in $edges; do
  git checkout -q --detach main
  commit_random_file $edge 100
  timeout 30 git push -q ${URL[$edge]}/game.git HEAD:refs/heads/$edge || continue
  refs=$(git ls-remote $REMOTE) || fail_setup "ls-remote failed"
  grep -q refs/heads/$edge <<<"$refs" || lost_branches+=" $edge"
done
[ -z "$lost_branches" ] || report_wrong "the cluster lacks the acknowledged pushes through:$lost_branches"
