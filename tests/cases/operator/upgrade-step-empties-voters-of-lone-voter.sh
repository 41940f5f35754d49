#!/usr/bin/env bash
# Promises: the upgrade steps work as written.
# Trigger: under the previous release, the only voter was added later, so its [[voters]] has only former voters, as `init` writes it. The operator
#   follows step 1 of the upgrade to 0.4.0: "If the cluster has one voter, remove former voters from its [[voters]]".
# Expected: the upgraded voter starts. Failure: "voters: this key is required". Without step 1 it waits for the former voter.
# CONTROL=1: the operator also adds the voter's own entry, which no step mentions.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
cd "$WORK" || exit 2
declare_nodes a b
export WEIR_URL=${URL[a]}
old_bin=$RELEASE_BIN
for name in a b; do
  write_config $name a
  SERVER_PROGRAM=$old_bin/weir-server start_node $name
done
{ wait_until 60 is_ready a && wait_until 60 curl -sfm 5 "${URL[b]}/healthz"; } || fail_setup "the nodes did not start"
"$old_bin/weir" admin member replace a "${URL[b]}" >/dev/null || fail_setup "member replace failed"
stop_node a
stop_node b
if ((CONTROL)); then write_config b b; else sed -i '/^voters = /d' b.toml; fi
start_node b
wait_until 30 is_ready b || report_wrong "the only voter does not start: $(tail -1 b.log)"
