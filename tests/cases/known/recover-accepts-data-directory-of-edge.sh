#!/bin/bash
# Known issue: `recover` takes the role from the configuration, and does not check whose data is in data_directory.
# Promise: `recover` prints what may be lost, and any absent segments (docs/operators/operations.md).
# Trigger: all nodes are stopped, and voter1 is recovered with the data_directory of an edge, which has no file contents.
# Expected: `recover` refuses, as it does with an edge's configuration.
# Failure: it succeeds and names no absent segment, and the recovered voter serves no clone.
# Control: data_directory is voter1's own.
. "$(dirname "$0")/../lib.sh"
start_cluster 1 1
commit_file a base
push_source
wait_for_replication
stop_node edge1
stop_node voter1
is_control || sed -i "s/^data_directory = .*/data_directory = 'edge1'/" "$WORK/voter1.toml"
if ! recover_voter voter1; then
  ! is_control || fail_setup "no recovery: $(cat "$WORK/recover.log")"
  report_right "recover refused: $(tail -1 "$WORK/recover.log")"
fi
start_node voter1
wait_until 60 read_ref "$WEIR_URL" main
output=$(timeout 60 git clone -q "$REMOTE" "$WORK/clone" 2>&1) || report_wrong "recover succeeded, and a clone fails: $output"
report_right "the recovered voter serves a clone"
