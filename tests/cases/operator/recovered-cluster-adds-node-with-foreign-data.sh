#!/usr/bin/env bash
# Promises: CHANGELOG and operations.md: "`member add` refuses a node with another cluster's data".
# Trigger: the cluster has been recovered once. A spare has another cluster's data, and its etcd/ is deleted, as in step 4 of
#   "A lost quorum" and in the first advice of the refusal.
# Expected: a refusal. Failure: it is added, and the other cluster's state and segment files are deleted.
# CONTROL=1: the cluster has not been recovered.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
cd "$WORK" || exit 2
declare_nodes a d
export WEIR_URL=${URL[a]}
commit_source_file() { (cd source && commit_random_file "$@"); } # FILE SIZE
for name in a d; do
  write_config $name $name
  start_node $name
  wait_until 60 is_ready $name || fail_setup "voter $name is not ready"
  commit_source_file $name 100000
  { weir admin --url "${URL[$name]}" repo create game && git -C source push -q "${URL[$name]}/game.git" main; } >/dev/null ||
    fail_setup "push failed"
  sleep 3 # The voter saves its state.
  stop_node $name
done
foreign_files=(d/repositories/*/segments/*.segment)
((CONTROL)) || weir-server recover --config a.toml --accept-data-loss --replace >/dev/null || fail_setup "recover failed"
write_config d a
rm -r d/etcd
start_node a
start_node d
{ wait_until 60 is_ready a && wait_until 60 curl -sfm 5 "${URL[d]}/healthz"; } || fail_setup "the nodes did not start"
if ! output=$(weir admin member add "${URL[d]}" 2>&1); then
  grep -q 'has the data of history' <<<"$output" && exit 0
  fail_setup "$output"
fi
wait_until 20 test ! -e "${foreign_files[0]}" && report_wrong "the node was added, and the other cluster's segment is deleted"
report_wrong "a node with another cluster's data was added"
