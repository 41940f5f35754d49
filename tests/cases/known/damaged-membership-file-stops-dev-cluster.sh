#!/bin/bash
# Trigger: the membership file of one of three voters is damaged while dev-cluster is stopped.
# Expected: the cluster starts, and the voter replaces the file, as with the earlier programs.
# Failure: dev-cluster exits and starts no node.
# Control: no damage.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
export WEIR_URL=http://127.0.0.1:$((PORT + 1))
start_process dev weir-server dev-cluster --dir "$WORK/cluster" --no-auth --base-port $((PORT + 1)) --repo game
{ wait_until 60 is_healthy && wait_until 20 test -s "$WORK/cluster/voter2.toml.membership"; } || fail_setup "no cluster"
stop_node dev
is_control || echo damaged >"$WORK/cluster/voter2.toml.membership"
start_process dev weir-server dev-cluster --dir "$WORK/cluster" --no-auth
wait_until 30 is_healthy || report_wrong "dev-cluster does not reopen: $(tail -1 "$WORK/dev.log")"
stop_node dev
echo "OK: the cluster has reopened"
