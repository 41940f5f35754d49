#!/usr/bin/env bash
# Promise: docs/guarantees.md: after all data disks are restored from images, the cluster stops until the newest disks return
#   or an operator runs `recover`.
# Trigger: the images precede an earlier `recover`. The membership files and the position files are intact.
# Expected: no voter serves the old ref.
# Failure: check_head() skips a record of another history, although that history is the later one, and update_record() then
#   overwrites the evidence. Refs go backwards with no message.
# CONTROL=1: there was no recovery.
USES_TMPFS=1
. "$(dirname "$0")/../lib.sh"
voter_count=${VOTER_COUNT:-1}
mapfile -t voters < <(seq "$voter_count")
start_loopback_tls_cluster "$voter_count"
stop_voters "${voters[@]}"
save_voter_images "${voters[@]}"
if is_control; then
  start_voters "${voters[@]}"
else
  weir-server recover --config "$(get_config 1)" --accept-data-loss --replace >/dev/null || fail_setup "recover failed"
  start_voters 1
  wait_until 60 read_main 1 || fail_setup "no recovery"
  for index in "${voters[@]:1}"; do
    rm -rf "$WORK/cluster/v$index/data/"{etcd,state}
    start_voters "$index"
    wait_until 60 weir admin member add "https://127.0.0.1:210${index}0" || fail_setup "member add failed: $(weir admin member add --help)"
  done
fi
wait_until 60 read_main 1 || fail_setup "no restart"
push_empty_commit 1 second || fail_setup "the second push failed"
acknowledged=$(git rev-parse HEAD)
sleep 3
stop_voters "${voters[@]}"
restore_voter_images "${voters[@]}"
start_voters "${voters[@]}"
wait_until 30 read_main 1
served=$(read_main 1) || exit 0
[ "$served" = "$acknowledged" ] || report_wrong "v1 serves main=$served, but $acknowledged was acknowledged"
